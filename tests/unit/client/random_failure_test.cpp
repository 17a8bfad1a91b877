#include <gtest/gtest.h>

#include <random>
#include <set>

#include "client/client_session.h"
#include "exchange_model.h"
#include "scripted_transport.h"

namespace kestrel {
namespace {

/// The state that an application derives from callbacks alone.
struct ApplicationState : ClientListener {
  void on_accepted(const ouch::Accepted& report) override {
    record_answer(report.order_id);
    set_open_quantity(report.order_id, report.quantity);
  }
  void on_replaced(const ouch::Replaced& report) override {
    record_answer(report.order_id);
    set_open_quantity(report.original_order_id, 0);
    set_open_quantity(report.order_id, report.quantity);
  }
  void on_canceled(const ouch::Canceled& report) override {
    set_open_quantity(report.order_id, open_quantities.at(report.order_id) - report.quantity);
  }
  void on_executed(const ouch::Executed& report) override {
    match_numbers.push_back(report.match_number);
    if (report.is_restated) {
      ++restated_execution_count;
    } else {
      set_open_quantity(report.order_id, open_quantities.at(report.order_id) - report.quantity);
    }
  }
  void on_order_resolved(const OrderResolution& resolution) override {
    if (resolution.was_unanswered) {
      record_answer(resolution.order.order_id);
    }
    set_open_quantity(resolution.order.order_id, resolution.open_quantity);
  }

  void record_answer(OrderId order_id) { EXPECT_EQ(unanswered_ids.erase(order_id), 1); }
  void set_open_quantity(OrderId order_id, Quantity quantity) {
    open_quantities.erase(order_id);
    if (quantity > 0) {
      open_quantities.emplace(order_id, quantity);
    }
  }

  std::map<OrderId, Quantity> open_quantities;
  std::set<OrderId> unanswered_ids;
  std::vector<MatchNumber> match_numbers;
  std::size_t restated_execution_count = 0;
};

/// Interleaves requests, executions, partial deliveries and connection failures.
class RandomScenario {
 public:
  explicit RandomScenario(unsigned seed) : generator_{seed} {}

  void run_step() {
    const std::size_t action = draw_below(100);
    if (action < 25) {
      submit_request();
    } else if (action < 40) {
      execute_order();
    } else if (action < 65) {
      deliver_requests(draw_below(6));
    } else if (action < 97) {
      deliver_reports(draw_below(12));
    } else if (action < 99) {
      session_.on_disconnect(now_);
    } else {
      session_.move_to_gateway(draw_below(2));
    }
    poll_session();
  }

  /// Delivers everything without failures, then compares the application with the exchange.
  void verify_final_state() {
    for (int round = 0; round < 20; ++round) {
      deliver_requests(SIZE_MAX);
      deliver_reports(SIZE_MAX);
      poll_session();
    }
    std::vector<MatchNumber> expected_match_numbers(exchange_.executions.size());
    std::ranges::transform(exchange_.executions, expected_match_numbers.begin(),
                           &ouch::Executed::match_number);
    std::map<OrderId, Quantity> expected_quantities;
    for (const auto& [order_id, order] : exchange_.open_orders) {
      expected_quantities[order_id] = order.open_quantity;
      EXPECT_FALSE(canceled_ids_.contains(order_id));
    }
    EXPECT_EQ(application_.match_numbers, expected_match_numbers);
    EXPECT_EQ(application_.open_quantities, expected_quantities);
    EXPECT_EQ(application_.unanswered_ids.size(), 0);
    EXPECT_EQ(session_.get_order_count(0), expected_quantities.size());
    EXPECT_GT(application_.restated_execution_count, 0);
    EXPECT_GT(resume_count_, 0);
  }

 private:
  std::uint32_t draw_below(std::size_t limit) { return generator_() % limit; }

  void poll_session() {
    now_ += 10ms;
    session_.on_poll(now_);
  }

  void submit_request() {
    const OrderId recent_id{to_underlying(session_.get_next_order_id(0)) - 1 - draw_below(4)};
    const Quantity quantity = 1 + draw_below(4);
    const std::size_t kind = draw_below(3);
    if (kind == 0) {
      if (session_.cancel_order({recent_id})) {
        canceled_ids_.insert(recent_id);
      }
      return;
    }
    const auto order_id = kind == 1 ? session_.enter_order({.quantity = quantity})
                                    : session_.replace_order({recent_id, OrderId{}, quantity});
    if (order_id) {
      application_.unanswered_ids.insert(*order_id);
    }
  }

  void execute_order() {
    const auto& orders = exchange_.open_orders;
    if (!orders.empty()) {
      const OrderId order_id = std::next(orders.begin(), draw_below(orders.size()))->first;
      exchange_.execute_order(order_id, static_cast<EngineId>(draw_below(2)));
    }
  }

  void accept_login(const soup::LoginRequest& login) {
    ByteBuffer packet;
    if (soup::decode_numbered_login(login)) {
      exchange_.start_session();
      next_packet_index_ = 0;
      packet = encode_login_answer();
    } else {
      ++resume_count_;
      next_packet_index_ = login.sequence_number - 1;
      soup::append_login_accepted(packet, {login.session_name, login.sequence_number});
    }
    session_.on_data(packet, now_);
  }

  void deliver_requests(std::size_t max_count) {
    if (const auto login = std::exchange(transport_.login, std::nullopt)) {
      accept_login(*login);
    }
    auto& requests = transport_.requests;
    for (; max_count > 0 && !requests.empty(); --max_count) {
      std::visit([&](const auto& request) { exchange_.on_request(request); }, requests.front());
      requests.erase(requests.begin());
    }
  }

  void deliver_reports(std::size_t max_count) {
    if (!transport_.gateway_index || transport_.login) {
      return;
    }
    for (; max_count > 0 && next_packet_index_ < exchange_.session_packets.size(); --max_count) {
      session_.on_data(exchange_.session_packets[next_packet_index_++], now_);
    }
  }

  std::mt19937 generator_;
  MonotonicTime now_;
  ExchangeModel exchange_;
  ScriptedTransport transport_;
  ApplicationState application_;
  ClientSession session_{{.gateway_count = 2}, transport_, application_};
  std::set<OrderId> canceled_ids_;
  std::size_t next_packet_index_ = 0;
  std::size_t resume_count_ = 0;
};

TEST(RandomFailureTest, ApplicationReceivesEachExecutionAndAnswerExactlyOnce) {
  for (unsigned seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomScenario scenario{seed};
    for (int step = 0; step < 5000; ++step) {
      scenario.run_step();
    }
    scenario.verify_final_state();
  }
}

}  // namespace
}  // namespace kestrel
