#include "scenario.h"

#include <gmock/gmock.h>

#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"

namespace kestrel::history {

INSTANTIATE_TEST_SUITE_P(LogTimings, Scenario,
                         testing::Values(LogTiming::kImmediate, LogTiming::kAtEnd));

Scenario::Scenario()
    : config_{.shard_count = 2,
              .engine_count = 2,
              .accounts = {{.id = kAccount, .shard_index = 1, .balance = Money{kBalance}},
                           {.id = kCounterparty, .balance = kMaxBalance}}} {
  reset_checker();
}

void Scenario::reset_checker() {
  checker_.emplace(config_);
  sequence_ = config_.start_sequence;
}

void Scenario::apply_log_timing() {
  if (GetParam() == LogTiming::kImmediate) {
    checker_->drain_logs();
  }
}

StreamEvent Scenario::publish_event(StreamEvent event) {
  sequence_ = sequence_ + 1;
  event.sequence = sequence_;
  event.previous_sequence = std::exchange(last_sequences_[event.account_id], sequence_);
  if (config_.has_stream) {
    checker_->get_router().on_stream_event(event);
  }
  apply_log_timing();
  return event;
}

void Scenario::publish_transfer(EventType type, std::int64_t amount) {
  publish_event(make_event(type, kAccount, Transfer{.amount = Money{amount}}));
}

StreamEvent Scenario::publish_band(const Symbol& symbol, std::uint32_t lower_band,
                                   std::uint32_t upper_band) {
  const Instrument instrument{
      .symbol = symbol, .lower_band = Price{lower_band}, .upper_band = Price{upper_band}};
  return publish_event(make_event(EventType::kInstrumentChanged, kNoAccount, instrument));
}

void Scenario::log_command(std::uint8_t engine_index, const StreamEvent& event) {
  log_message(engine_index, {}, to_bytes(EngineCommand{.event = event}));
}

// Each epoch has a gateway of its own.
void Scenario::log_message(std::uint8_t engine_index, Epoch epoch, Bytes message) {
  if (config_.has_engine_logs) {
    checker_->get_router().on_engine_messages(EngineId{engine_index},
                                              make_gateway_node(static_cast<GatewayId>(epoch)),
                                              message, log_time_);
  }
  apply_log_timing();
}

void Scenario::log_fence(std::uint8_t engine_index) {
  log_message(engine_index, epoch_,
              to_bytes(FenceRequest{.account_id = kAccount, .epoch = epoch_}));
}

void Scenario::log_order(std::uint32_t id, Epoch epoch) {
  const TestOrder& order = orders_.at(id);
  const auto log_request = [&](auto request) {
    request.account_id = kAccount;
    request.epoch = epoch;
    request.order_id = OrderId{id};
    request.quantity = order.quantity;
    request.price = Price{order.price};
    request.reserve_price = request.price;
    log_message(order.engine_index, epoch, to_bytes(request));
  };
  order.original_id == 0 ? log_request(EnterRequest{}) : log_request(ReplaceRequest{});
}

TradeReport Scenario::make_trade(std::uint32_t id, Quantity quantity, std::uint32_t price,
                                 std::uint32_t reserve_price) {
  const TestOrder& order = orders_.at(id);
  return {.match_number = MatchNumber{++match_count_},
          .time = wall_time_,
          .order_id = OrderId{id},
          .quantity = quantity,
          .price = Price{price},
          .reserve_price = Price{std::max(reserve_price, order.price)},
          .side = order.side,
          .liquidity = Liquidity::kRemoved};
}

void Scenario::publish_trade(const TradeReport& trade) {
  TradeReport maker = trade;
  maker.reserve_price = trade.price;
  maker.side = is_buy(trade.side) ? Side::kSell : Side::kBuy;
  maker.liquidity = Liquidity::kAdded;
  publish_event(make_event(EventType::kTradeReport, kCounterparty, maker));
  publish_event(make_event(EventType::kTradeReport, kAccount, trade));
}

void Scenario::start_session(std::uint32_t client_id) {
  session_id_ = get_shard().on_session_start(client_id, std::array{kAccount});
  feed_message(
      ouch::AccountQuery{.is_restated = true, .execution_cursor = ouch::ExecutionCursor{}});
  epoch_ = Epoch{to_underlying(epoch_) + 1};
  publish_event(make_event(EventType::kEpochGranted, kAccount, EpochChange{epoch_}));
  for (std::uint8_t engine_index = 0; engine_index < fenced_engine_count_; ++engine_index) {
    log_fence(engine_index);
  }
}

ouch::Accepted Scenario::make_accepted(std::uint32_t id, Quantity quantity) {
  const TestOrder& order = orders_.at(id);
  return {.timestamp = ouch::to_timestamp(wall_time_),
          .order_id = OrderId{id},
          .side = order.side,
          .quantity = quantity,
          .symbol = ouch::kBlankSymbol,
          .price = order.price,
          .time_in_force = order.time_in_force,
          .order_reference = get_engine_base(EngineId{order.engine_index}, 0) + id};
}

void Scenario::restate_order(std::uint32_t id, Quantity open_quantity) {
  ouch::Accepted report = make_accepted(id, open_quantity);
  report.is_restated = true;
  feed_message(report);
}

void Scenario::end_restatement() {
  const std::uint32_t highest_id = orders_.empty() ? 0 : orders_.rbegin()->first;
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{highest_id + 1},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .epoch = epoch_});
}

void Scenario::log_in(std::uint32_t client_id) {
  start_session(client_id);
  end_restatement();
}

void Scenario::log_in_on_day(std::uint32_t day_number, std::uint32_t client_id) {
  start_session(client_id);
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{1},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .epoch = epoch_,
                                          .trading_day = day_number});
}

void Scenario::send_order(std::uint32_t id, const TestOrder& order) {
  orders_[id] = order;
  if (order.original_id == 0) {
    feed_message(ouch::EnterOrder{OrderId{id}, order.side, order.quantity, ouch::kBlankSymbol,
                                  order.price, order.time_in_force});
  } else {
    feed_message(
        ouch::ReplaceOrder{OrderId{order.original_id}, OrderId{id}, order.quantity, order.price});
  }
}

void Scenario::send_cancel(std::uint32_t id, Quantity quantity) {
  feed_message(ouch::CancelOrder{OrderId{id}, quantity});
}

void Scenario::receive_ack(std::uint32_t id, std::optional<Quantity> quantity) {
  const TestOrder& order = orders_.at(id);
  const Quantity open_quantity = quantity.value_or(order.quantity);
  if (order.original_id == 0) {
    feed_message(make_accepted(id, open_quantity));
  } else {
    feed_message(ouch::Replaced{ouch::to_timestamp(wall_time_), OrderId{order.original_id},
                                OrderId{id}, order.side, open_quantity, ouch::kBlankSymbol,
                                order.price});
  }
}

void Scenario::receive_cancel(std::uint32_t id, Quantity quantity, CancelReason reason) {
  feed_message(ouch::Canceled{0, OrderId{id}, quantity, reason});
}

void Scenario::receive_execution(const TradeReport& trade, bool is_restated) {
  feed_message(ouch::Executed{.order_id = trade.order_id,
                              .quantity = trade.quantity,
                              .price = to_underlying(trade.price),
                              .liquidity = trade.liquidity,
                              .match_number = trade.match_number,
                              .is_restated = is_restated});
}

void Scenario::receive_reject(std::uint32_t id, RejectReason reason,
                              std::optional<Sequence> sequence) {
  feed_message(ouch::Rejected{
      .order_id = OrderId{id}, .reason = reason, .stream_sequence = sequence.value_or(sequence_)});
}

void Scenario::receive_balance(std::int64_t balance, std::int64_t reserved, std::int64_t filled,
                               std::optional<Sequence> sequence) {
  feed_message(ouch::AccountQueryResponse{.balance = Money{balance},
                                          .reserved = Money{reserved},
                                          .filled = Money{filled},
                                          .stream_sequence = sequence.value_or(sequence_),
                                          .epoch = epoch_});
}

void Scenario::accept_order(std::uint32_t id, const TestOrder& order) {
  send_order(id, order);
  log_order(id, epoch_);
  receive_ack(id);
}

void Scenario::refuse_order(std::uint32_t id, const TestOrder& order,
                            std::optional<Sequence> sequence) {
  send_order(id, order);
  receive_reject(id, RejectReason::kInsufficientBalance, sequence);
}

void Scenario::execute_trade(const TradeReport& trade) {
  publish_trade(trade);
  receive_execution(trade);
}

CheckResult Scenario::expect_findings(const std::vector<ExpectedFinding>& expected_findings) {
  CheckResult result = checker_->finish_checks().value();
  std::vector<std::string> findings;
  std::ranges::transform(result.violations, std::back_inserter(findings), format_violation);
  std::ranges::transform(result.wrong_refusals, std::back_inserter(findings), format_violation);
  std::vector<testing::Matcher<std::string>> matchers;
  matchers.reserve(expected_findings.size());
  for (const auto& [promise, message_part] : expected_findings) {
    matchers.push_back(testing::AllOf(testing::StartsWith(get_promise_name(promise)),
                                      testing::HasSubstr(message_part)));
  }
  EXPECT_THAT(findings, testing::UnorderedElementsAreArray(matchers));
  EXPECT_EQ(result.violation_count + result.wrong_refusal_count, expected_findings.size());
  return result;
}

}  // namespace kestrel::history
