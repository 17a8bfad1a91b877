#pragma once

#include <gtest/gtest.h>

#include <map>

#include "checker/checker.h"
#include "support/scratch_files.h"
#include "wire/ouch.h"

namespace kestrel::history {

inline constexpr AccountId kAccount{7};
inline constexpr AccountId kCounterparty{8};
inline constexpr std::int64_t kBalance = 1'000;

/// When the checker sees the logs, relative to the clients' messages.
enum class LogTiming : std::uint8_t { kImmediate, kAtEnd };

struct TestOrder {
  Quantity quantity = 1;
  std::uint32_t price = 1;
  Side side = Side::kBuy;
  TimeInForce time_in_force = TimeInForce::kDay;
  std::uint32_t original_id = 0;  // Non-zero for a replace.
  std::uint8_t engine_index = 0;
};

struct ExpectedFinding {
  Promise promise{};
  std::string message_part;
};

/// Writes the history of one account on a cluster with two engines, one step at a time. Each test
/// runs with both log timings.
class Scenario : public ScratchFilesTest, public testing::WithParamInterface<LogTiming> {
 protected:
  Scenario();

  /// Restarts the history with the current `config_`.
  void reset_checker();
  CheckerShard& get_shard() { return checker_->get_shard(1); }

  // Logs.
  /// Returns `event` with its sequence.
  StreamEvent publish_event(StreamEvent event);
  void publish_transfer(EventType type, std::int64_t amount);
  /// Returns the event, for log_command.
  StreamEvent publish_band(const Symbol& symbol, std::uint32_t lower_band,
                           std::uint32_t upper_band);
  void log_command(std::uint8_t engine_index, const StreamEvent& event);
  void log_message(std::uint8_t engine_index, Epoch epoch, Bytes message);
  void log_fence(std::uint8_t engine_index);
  void log_order(std::uint32_t id, Epoch epoch);
  /// Makes the next match of order `id`. `reserve_price` defaults to its limit.
  TradeReport make_trade(std::uint32_t id, Quantity quantity, std::uint32_t price,
                         std::uint32_t reserve_price = 0);
  void publish_trade(const TradeReport& trade);

  // Sessions.
  void start_session(std::uint32_t client_id = 0);
  void restate_order(std::uint32_t id, Quantity open_quantity);
  void end_restatement();
  /// Logs in on trading day `day_number`, on which no order id has been used.
  void log_in_on_day(std::uint32_t day_number, std::uint32_t client_id = 0);
  void log_in(std::uint32_t client_id = 0);

  // Messages of `session_id_`.
  template <typename Message>
  void feed_message(const Message& message) {
    ByteBuffer packet;
    ouch::append_packet(packet, message);
    const Bytes payload = Bytes{packet}.subspan(soup::kHeaderSize);
    if constexpr (ouch::ReportMessage<Message>) {
      get_shard().on_report(session_id_, payload);
    } else {
      get_shard().on_request(session_id_, payload);
    }
  }
  void send_order(std::uint32_t id, const TestOrder& order);
  void send_cancel(std::uint32_t id, Quantity quantity = 0);
  void receive_ack(std::uint32_t id, std::optional<Quantity> quantity = {});
  void receive_cancel(std::uint32_t id, Quantity quantity,
                      CancelReason reason = CancelReason::kUser);
  void receive_execution(const TradeReport& trade, bool is_restated = false);
  void receive_reject(std::uint32_t id, RejectReason reason, std::optional<Sequence> sequence = {});
  void receive_balance(std::int64_t balance, std::int64_t reserved, std::int64_t filled,
                       std::optional<Sequence> sequence = {});

  // Whole steps of a correct cluster.
  void accept_order(std::uint32_t id, const TestOrder& order);
  void refuse_order(std::uint32_t id, const TestOrder& order,
                    std::optional<Sequence> sequence = {});
  void execute_trade(const TradeReport& trade);

  /// Finishes the checks, and expects exactly these violations and wrong refusals.
  CheckResult expect_findings(const std::vector<ExpectedFinding>& expected_findings);

  CheckerConfig config_;
  std::optional<Checker> checker_;
  SessionId session_id_{};
  Epoch epoch_{};
  Sequence sequence_{};
  LogTime log_time_;
  WallTime wall_time_{24h};  // Of acks and trades.
  std::uint8_t fenced_engine_count_ = 2;
  std::uint64_t match_count_ = 0;
  std::map<AccountId, Sequence> last_sequences_;
  std::map<std::uint32_t, TestOrder> orders_;

 private:
  ouch::Accepted make_accepted(std::uint32_t id, Quantity quantity);
  void apply_log_timing();
};

}  // namespace kestrel::history
