#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "client/client_session.h"
#include "scripted_transport.h"

namespace kestrel {
namespace {

/// One account, which a ClientSession shares with another client. Every order has the same terms,
/// and the other client reuses the ids of lost orders. No session can be resumed.
class SharedAccountScenario : ClientListener {
 public:
  explicit SharedAccountScenario(unsigned seed) : generator_{seed} {}

  void run_step() {
    const std::size_t action = draw_below(100);
    if (action < 25) {
      submit_request();
    } else if (action < 50) {
      deliver_requests(draw_below(4));
    } else if (action < 80) {
      deliver_packets(draw_below(8));
    } else if (action < 88) {
      poll_session();
    } else if (action < 92) {
      run_other_client();
    } else if (action < 95) {
      session_.on_disconnect(now_);
    } else {
      request_takeover();
    }
  }

  /// Takes the account back without failures, and returns the result of log_out. If that is true,
  /// every cancel must have taken effect.
  bool log_out() {
    request_takeover();
    for (int round = 0; round < 10; ++round) {
      poll_session();
      deliver_requests(SIZE_MAX);
      deliver_packets(SIZE_MAX);
    }
    EXPECT_TRUE(session_.are_all_accounts_ready());
    EXPECT_FALSE(session_.has_pending_reductions());
    EXPECT_EQ(session_.get_order_count(0), orders_.size());
    const bool is_complete = session_.log_out();
    for (const auto& [order_id, order] : orders_) {
      EXPECT_FALSE(is_complete && order.is_own && canceled_ids_.contains(order_id))
          << "order " << to_underlying(order_id) << " is open";
    }
    return is_complete;
  }

 private:
  struct Order {
    std::uint64_t reference = 0;
    bool is_own = false;
    Side side = Side::kSell;
    bool is_selected = false;  // A cancel_orders may apply to it.
  };

  std::uint32_t draw_below(std::size_t limit) { return generator_() % limit; }

  void poll_session() {
    now_ += 10ms;
    session_.on_poll(now_);
  }

  void request_takeover() {
    session_.move_to_gateway(0);
    is_takeover_pending_ = true;
    poll_session();
  }

  void submit_request() {
    const std::size_t kind = draw_below(10);
    if (kind == 0) {
      cancel_orders();
    } else if (kind < 6 || own_ids_.empty()) {
      session_.enter_order({.side = Side::kSell, .quantity = 1}).map([&](OrderId order_id) {
        own_ids_.insert(order_id);
      });
    } else {
      const OrderId order_id = *std::prev(own_ids_.end(), 1 + draw_below(own_ids_.size()));
      if (kind < 8 && session_.cancel_order({order_id})) {
        canceled_ids_.insert(order_id);
      } else if (kind >= 8 && session_.modify_order({order_id, Side::kSellShort, 1})) {
        modified_ids_.insert(order_id);
      }
    }
  }

  void cancel_orders() {
    if (session_.cancel_orders({})) {
      canceled_ids_.insert(own_ids_.begin(), own_ids_.end());
      select_orders();
      has_takeover_filter_ |= is_takeover_pending_;
    }
  }

  void select_orders() {
    for (auto& [order_id, order] : orders_) {
      order.is_selected = true;
    }
  }

  void on_system_event(const ouch::SystemEvent& /*report*/) override { end_takeover(); }
  void on_stopped(ClientStopReason /*reason*/) override { end_takeover(); }
  void on_canceled(const ouch::Canceled& report) override { own_ids_.erase(report.order_id); }
  void on_order_resolved(const OrderResolution& resolution) override {
    const OrderId order_id = resolution.order.order_id;
    if (resolution.state == ResolvedState::kOpen) {
      EXPECT_TRUE(!own_ids_.contains(order_id) || !foreign_ids_.contains(order_id));
      return;
    }
    const bool is_live = orders_.contains(order_id) && orders_.at(order_id).is_own;
    EXPECT_TRUE(!is_live || resolution.state == ResolvedState::kUnknown);
    own_ids_.erase(order_id);
  }
  void end_takeover() { is_takeover_pending_ = has_takeover_filter_ = false; }

  void run_other_client() {
    if (std::exchange(is_owner_, false) && draw_below(2) == 0) {
      soup::append_packet(packets_.emplace_back(), soup::PacketType::kEndOfSession);
    }
    prior_epoch_ = ++epoch_;
    modified_ids_.clear();  // The other client may have changed any side since.
    if (draw_below(2) == 0) {
      highest_order_id_ = OrderId{to_underlying(highest_order_id_) + 1};
      orders_[highest_order_id_] = {.reference = ++reference_};
      foreign_ids_.insert(highest_order_id_);
    }
  }

  void answer_login(const soup::LoginRequest& request) {
    packets_.clear();
    ByteBuffer& answer = packets_.emplace_back();
    const std::optional<soup::NumberedLogin> login = soup::decode_numbered_login(request);
    if (!login) {
      return soup::append_login_rejected(answer, soup::LoginRejectReason::kSessionUnavailable);
    }
    if (login->is_reconnect && !is_owner_) {
      return soup::append_packet(answer, soup::PacketType::kEndOfSession);
    }
    EXPECT_TRUE(login->is_reconnect || is_takeover_pending_);
    is_owner_ = true;
    if (has_takeover_filter_) {
      select_orders();
    }
    soup::append_debug(answer, soup::encode_grant({0, Epoch{++epoch_}, Epoch{prior_epoch_}}));
    soup::append_login_accepted(answer, {*pad_text<soup::SessionName>("S"), 1});
    ouch::append_packet(answer, ouch::SystemEvent{});
    for (const auto& [order_id, order] : orders_) {
      send_accepted(order_id, /*is_restated=*/true);
    }
  }

  void send_report(const auto& report) { ouch::append_packet(packets_.emplace_back(), report); }
  void send_accepted(OrderId order_id, bool is_restated) {
    send_report(ouch::Accepted{.order_id = order_id,
                               .side = orders_.at(order_id).side,
                               .quantity = 1,
                               .order_reference = orders_.at(order_id).reference,
                               .is_restated = is_restated});
  }

  void on_request(const ouch::EnterOrder& request) {
    highest_order_id_ = request.order_id;
    orders_[request.order_id] = {.reference = ++reference_, .is_own = true};
    send_accepted(request.order_id, /*is_restated=*/false);
  }
  void on_request(const ouch::CancelOrder& request) {
    if (const auto entry = orders_.extract(request.order_id)) {
      EXPECT_TRUE(entry.mapped().is_selected ||
                  (entry.mapped().is_own && canceled_ids_.contains(request.order_id)))
          << "no request has selected order " << to_underlying(request.order_id);
      send_report(ouch::Canceled{.order_id = request.order_id, .quantity = 1});
    }
  }
  void on_request(const ouch::MassCancel& request) {
    highest_order_id_ = request.order_id;
    while (!orders_.empty()) {
      on_request(ouch::CancelOrder{orders_.begin()->first});
    }
    send_report(ouch::MassCancelResponse{.order_id = request.order_id});
  }
  void on_request(const ouch::ModifyOrder& request) {
    const auto entry = orders_.find(request.order_id);
    if (entry != orders_.end() && std::exchange(entry->second.side, request.side) != request.side) {
      EXPECT_TRUE(entry->second.is_own && modified_ids_.contains(request.order_id))
          << "the Modify of order " << to_underlying(request.order_id) << " is outdated";
      send_report(ouch::Modified{.order_id = entry->first, .side = request.side, .quantity = 1});
    }
  }
  void on_request(const ouch::AccountQuery& /*query*/) {
    send_report(
        ouch::AccountQueryResponse{.next_order_id = OrderId{to_underlying(highest_order_id_) + 1},
                                   .execution_cursor = ouch::ExecutionCursor{}});
  }
  void on_request(const auto& /*request*/) { ADD_FAILURE() << "the request is not modelled"; }

  void deliver_requests(std::size_t max_count) {
    if (const auto login = std::exchange(transport_.login, std::nullopt)) {
      answer_login(*login);
    }
    auto& requests = transport_.requests;
    for (; is_owner_ && max_count > 0 && !requests.empty(); --max_count) {
      std::visit([&](const auto& request) { on_request(request); }, requests.front());
      requests.erase(requests.begin());
    }
  }

  void deliver_packets(std::size_t max_count) {
    for (; transport_.gateway_index && !transport_.login && max_count > 0 && !packets_.empty();
         --max_count) {
      session_.on_data(packets_.front(), now_);
      packets_.pop_front();
    }
  }

  std::mt19937 generator_;
  MonotonicTime now_;
  ScriptedTransport transport_;
  ClientSession session_{{.run = 1}, transport_, *this};

  // The exchange.
  std::map<OrderId, Order> orders_;
  std::set<OrderId> foreign_ids_;
  std::deque<ByteBuffer> packets_;  // Of the newest connection.
  OrderId highest_order_id_{};
  std::uint64_t reference_ = 0;
  std::uint64_t epoch_ = 0;
  std::uint64_t prior_epoch_ = 0;
  bool is_owner_ = false;  // The session's run had the last login.

  // The application.
  std::set<OrderId> own_ids_;  // Entered, and not known to be closed.
  std::set<OrderId> canceled_ids_;
  std::set<OrderId> modified_ids_;
  bool is_takeover_pending_ = true;
  bool has_takeover_filter_ = false;
};

TEST(OtherClientPropertyTest, ReductionsReachOnlyTheirOwnOrdersOrFailTheLogout) {
  constexpr unsigned kSeedCount = 5000;
  unsigned complete_count = 0;
  for (unsigned seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    SharedAccountScenario scenario{seed};
    for (unsigned step = 0; step < seed % 200; ++step) {
      scenario.run_step();
    }
    complete_count += scenario.log_out() ? 1 : 0;
  }
  // Both results are frequent.
  EXPECT_GT(complete_count, kSeedCount / 10);
  EXPECT_LT(complete_count, kSeedCount * 9 / 10);
}

}  // namespace
}  // namespace kestrel
