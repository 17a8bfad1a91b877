#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checker/account_state.h"
#include "checker/log_batch.h"
#include "checker/position_replay.h"

namespace kestrel::history {

/// Each accepted order obeys the limits of its account, instrument and firm as of its stamp, which
/// names the newest control that its gateway had applied. EngineRules checks that the stamp is
/// recent enough.
///
/// An order needs its ack, its engine record and the stream through its stamp, in any order. No
/// evidence is kept until the stream has shown a limit that concerns the account.
class LimitCheck {
 public:
  struct Ack {
    Symbol symbol{};
    ouch::Timestamp timestamp = 0;
    Quantity quantity = 0;
    Quantity replaced_quantity = 0;
    Epoch min_epoch{};  // A record of a lower epoch is of another request with the same id.
  };

  [[nodiscard]] static bool is_enabled(const AccountState& account) {
    return account.has_had_limits || account.shard.limits.has_had_limits();
  }

  [[nodiscard]] bool has_had_position_limit() const { return !position_limits_.empty(); }

  /// All of the day's trades are yet to be read.
  void start_without_positions() { positions_.start_day({}); }
  void on_trade_report(const StreamEvent& event) { positions_.on_execution(event); }
  /// Takes the account's other events, and its kPositionLimitSet.
  void on_control_event(AccountState& account, const StreamEvent& event);

  // These two require is_enabled. `order` is open in the view, unless it was canceled on arrival.
  void on_ack(const AccountState& account, const Order& order, const Ack& ack);
  void on_record(const AccountState& account, const Order& order, EngineRecord record, Epoch epoch);

  void finish_checks(const AccountState& account) {
    check_approvals(account, account.shard.stream_sequence, /*has_all_trades=*/true);
  }

 private:
  struct Approval {
    OrderId order_id{};
    bool is_buy = false;
    // Lower bounds, which include the order.
    std::int64_t open_order_count = 0;
    std::int64_t open_quantity = 0;  // Of its side, and of the symbols with its SymbolHash.
    std::optional<Ack> ack;
    std::optional<EngineRecord> record;
  };

  /// Call after adding the ack or the record of `order` to `partial_approvals_`.
  void join_approval(const AccountState& account, const Order& order);
  /// The stream has been read through `sequence`.
  void check_approvals(const AccountState& account, Sequence sequence, bool has_all_trades);
  void check_order_limits(const AccountState& account, const Approval& approval) const;
  /// Returns false if the result depends on trades that have yet to arrive.
  [[nodiscard]] bool check_position(const AccountState& account, const Approval& approval,
                                    bool has_all_trades) const;

  PositionReplay positions_;
  Timeline<AccountLimits> limits_;
  Timeline<std::optional<FirmId>> firm_ids_;  // Absent if the stream has not named one.
  std::map<InstrumentId, Timeline<bool>> restrictions_;
  std::map<InstrumentId, Timeline<PositionLimit>> position_limits_;
  std::map<RequestIndex, Approval> partial_approvals_;
  std::vector<Approval> approvals_;
};

}  // namespace kestrel::history
