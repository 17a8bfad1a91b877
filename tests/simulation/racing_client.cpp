#include "simulation/racing_client.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

#include "wire/numbered_login.h"

namespace kestrel::simulation {
namespace {

constexpr Duration kMinLoginInterval = 50us;
constexpr Duration kMaxLoginInterval = 200ms;
constexpr std::uint32_t kMaxRaceLoginCount = 6;
constexpr std::uint32_t kRestingPrice = kMidPrice - 6 * kTickSize;  // Below every sell.

}  // namespace

RacingClient::RacingClient(GroundTruth& truth, std::span<TcpListener> gateways,
                           history::CheckerShard& history, std::uint32_t client_id,
                           const Login& login)
    : truth_{truth},
      environment_{truth.environment},
      gateways_{gateways},
      client_id_{client_id},
      username_{login.credential.username},
      account_id_{login.account_ids.front()},
      is_numbered_{environment_.random.draw_chance(0.4)},
      run_{environment_.random.draw_bits() | 1},
      tap_{history, client_id, login.account_ids},
      poller_{environment_, 50ms, [this] { run_step(); }} {}

bool RacingClient::start_race(Duration duration) {
  if (race_end_time_) {
    return false;
  }
  Scheduler& scheduler = environment_.scheduler;
  race_end_time_ = scheduler.get_time() + duration;
  Duration time{};
  for (std::uint32_t count = environment_.random.draw_between(2, kMaxRaceLoginCount);
       count > 0 && time < duration; --count) {
    scheduler.schedule_task(time, [this] { run_race_step(); });
    time += environment_.random.draw_log_duration(kMinLoginInterval, kMaxLoginInterval);
  }
  scheduler.schedule_task(duration, [this] {
    close_connection();
    race_end_time_.reset();
  });
  return true;
}

void RacingClient::run_race_step() {
  Random& random = environment_.random;
  if (session_.connection && random.draw_chance(0.4)) {
    session_.connection->stall_input(TcpSide::kServer, draw_delay());  // It delays the close.
  }
  const bool is_reconnect = is_numbered_ && login_count_ > 0 && random.draw_chance(0.3);
  log_in(random.draw_chance(0.3) ? draw_delay() : Duration{}, is_reconnect);
  // The cancel may apply much later, so it must not name an id that is still free.
  if (!covered_orders_.empty() &&
      truth_.accounts.at(account_id_).find_order(covered_orders_.back().order_id) != nullptr &&
      random.draw_chance(0.3)) {
    send_request(ouch::CancelOrder{covered_orders_.back().order_id});
  }
  if (random.draw_chance(0.7)) {
    session_.early_orders.push_back(send_order(draw_early_order_id()));
  }
  run_step();
}

Duration RacingClient::draw_delay() {
  return std::min(environment_.random.draw_log_duration(kMinLoginInterval, 2 * kMaxLoginInterval),
                  *race_end_time_ - environment_.scheduler.get_time());
}

void RacingClient::send_early_order() {
  log_in({}, /*is_reconnect=*/false);
  session_.early_orders.push_back(send_order(draw_early_order_id()));
  run_step();
}

Result<> RacingClient::check_early_order_served() const {
  if (session_.reject_reason == RejectReason::kUnavailable) {
    return make_error("the early order of account {} was unavailable", account_id_);
  }
  if (!session_.has_accepted_order && !session_.reject_reason) {
    return make_error("the early order of account {} has no outcome", account_id_);
  }
  return {};
}

void RacingClient::close_connection() {
  if (!session_.connection) {
    return;
  }
  std::ranges::move(std::exchange(current_orders_, {}), std::back_inserter(covered_orders_));
  if (!session_.connection->has_input_in_flight(TcpSide::kServer)) {
    std::ranges::copy(session_.early_orders, std::back_inserter(covered_orders_));
  }
  std::exchange(session_.connection, nullptr)->close_side(TcpSide::kClient);
}

void RacingClient::log_in(Duration delay, bool is_reconnect) {
  close_connection();
  ++login_count_;
  session_ = {.connection = std::make_shared<TcpConnection>(environment_)};
  session_.connection->attach_poller(TcpSide::kClient, poller_);
  session_.connection->stall_input(TcpSide::kServer, delay);
  const std::size_t gateway_index = environment_.random.draw_below(gateways_.size());
  spdlog::debug("client {}: login {} at gateway {}, delayed by {} us", client_id_, login_count_,
                gateway_index, delay / 1us);
  gateways_[gateway_index].add_connection(session_.connection);

  soup::LoginRequest request{username_, kPassword};
  if (is_numbered_) {
    soup::encode_numbered_login({run_, login_count_, is_reconnect}, request);
  }
  soup::append_login_request(session_.output, request);
  if (!is_numbered_) {
    // The token is unique, so it only lets the LoginTap recognize this login.
    soup::append_debug(session_.output,
                       fmt::format("{}{:x}", soup::kClientTokenPrefix, run_ + login_count_));
  }
  // An early order can execute although this client never reads Login Accepted.
  tap_.on_session_start(gateway_index, {}, /*is_resumed=*/false);
  send_request(ouch::AccountQuery{.is_restated = true});
}

void RacingClient::send_request(const auto& request) {
  const std::size_t offset = session_.output.size() + soup::kHeaderSize;
  ouch::append_packet(session_.output, request);
  tap_.on_request(Bytes{session_.output}.subspan(offset));
}

RacingClient::SentOrder RacingClient::send_order(OrderId order_id) {
  const SentOrder order{
      order_id, pad_text<ClientOrderId>(fmt::format("{}-{}", client_id_, ++order_count_)).value()};
  spdlog::debug("client {}: account {} order {} enter", client_id_, account_id_, order_id);
  send_request(
      ouch::EnterOrder{.order_id = order_id,
                       .side = Side::kBuy,
                       .quantity = 1,
                       .symbol = environment_.random.draw_element(truth_.instruments).symbol,
                       .price = kRestingPrice,
                       .client_order_id = order.client_order_id});
  return order;
}

// A low id would be a resend, and the other clients continue to use ids while the login waits.
OrderId RacingClient::draw_early_order_id() {
  const auto& orders = truth_.accounts.at(account_id_).orders;
  const std::uint32_t highest_id = orders.empty() ? 0 : to_underlying(orders.rbegin()->first);
  return OrderId{highest_id + (race_end_time_ ? environment_.random.draw_value({2U, 500U}) : 5000)};
}

void RacingClient::run_step() {
  if (!session_.connection) {
    return;
  }
  const auto result = session_.reader.read_packets(
      session_.connection->read_bytes(TcpSide::kClient), [this](const soup::Packet& packet) {
        on_packet(packet);
        return true;
      });
  environment_.checks.require(result.has_value(), Check::kProtocol, "a packet is malformed");
  ByteBuffer& output = session_.output;
  if (!output.empty()) {
    output.erase(output.begin(),
                 output.begin() + session_.connection->write_bytes(TcpSide::kClient, output));
  }
}

void RacingClient::on_packet(const soup::Packet& packet) {
  if (packet.type == soup::PacketType::kLoginAccepted) {
    // The session has its epoch, so any later login fences its orders.
    std::ranges::move(std::exchange(session_.early_orders, {}),
                      std::back_inserter(current_orders_));
  }
  if (packet.type != soup::PacketType::kSequencedData) {
    return;
  }
  tap_.on_report(packet.payload);
  const ouch::Report report = ouch::decode_report(packet.payload).value();
  if (const auto* accepted = std::get_if<ouch::Accepted>(&report)) {
    if (accepted->is_restated) {
      session_.restated_orders.insert(accepted->client_order_id);
    } else {
      session_.has_accepted_order = true;
      environment_.coverage["sim_racing_orders_accepted"] += 1;
    }
  } else if (const auto* rejected = std::get_if<ouch::Rejected>(&report);
             rejected != nullptr && rejected->order_id != OrderId{}) {
    session_.reject_reason = rejected->reason;
  } else if (const auto* answer = std::get_if<ouch::AccountQueryResponse>(&report);
             answer != nullptr && answer->account_index == 0 && answer->execution_cursor) {
    on_end_marker(*answer);
  }
}

void RacingClient::on_end_marker(const ouch::AccountQueryResponse& marker) {
  for (const SentOrder& order : std::exchange(covered_orders_, {})) {
    if (session_.restated_orders.contains(order.client_order_id)) {
      covered_orders_.push_back(order);
      continue;
    }
    const TrueOrder* const true_order =
        truth_.accounts.at(account_id_).find_order(order.order_id, order.client_order_id);
    environment_.checks.require(true_order == nullptr || true_order->open_quantity == 0,
                                Check::kProtocol,
                                "order {} of account {} is live, but an end marker omitted it",
                                order.order_id, account_id_);
    environment_.coverage["sim_racing_orders_declared_dead"] += true_order == nullptr ? 1 : 0;
    truth_.closed_orders.insert(order.client_order_id);
  }
  if (current_orders_.empty() && environment_.random.draw_chance(0.5)) {
    current_orders_.push_back(send_order(marker.next_order_id));
  }
}

}  // namespace kestrel::simulation
