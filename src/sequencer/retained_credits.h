#pragma once

#include <map>

#include "core/serialization.h"
#include "sequencer/exchange_state.h"

namespace kestrel {

/// Returns a bound of the account's use in `mode` that needs no engine's report, or else
/// kMaxFilled.
[[nodiscard]] Money compute_max_use(const AccountLedger& ledger, ExposureMode mode,
                                    const ExchangeState& state);

/// Keeps each account's use at most at its balance or its retained credit, so that its firm cannot
/// grant the same credit twice. A lowered balance first retains all of the old one. Each engine
/// reports the account's counters when it applies the change, and their sum then replaces it: from
/// there on, the use falls or stays within the new balance. See journal/firms.md.
class RetainedCredits {
 public:
  /// `event` is a kBalanceSet or kExposureModeSet, and is the next to be published. It will be
  /// forwarded to `engines`.
  void begin_measurement(ExchangeState& state, const StreamEvent& event, EngineMask engines);
  /// `event` is a kTradeBroken, which can raise a net account's use by its value. The first
  /// precedes its publication, and the second follows that and its forwarding to `engines`.
  static void retain_break_value(ExchangeState& state, const StreamEvent& event);
  void measure_break(const ExchangeState& state, const StreamEvent& event, EngineMask engines);
  void on_usage_report(ExchangeState& state, EngineId engine_id, const UsageReport& report);
  /// Returns whether `report` belongs to its account's measurement.
  [[nodiscard]] bool has_measurement(const UsageReport& report) const {
    const auto entry = measurements_.find(report.account_id);
    return entry != measurements_.end() && entry->second.sequence == report.sequence;
  }
  /// `report` has completed a measurement, whose result the next reports of `engines` can lower.
  void repeat_measurement(const ExchangeState& state, const UsageReport& report,
                          EngineMask engines) {
    measurements_[report.account_id] = {
        .sequence = report.sequence,
        .awaited_engines = engines,
        .max_use = state.get_risk_settings().get_retained_credit(report.account_id)};
  }
  /// `trades` follow in the engine's channel, and are in the ledgers. Those after its usage report
  /// are excluded from the measurement, whose open amount has their orders.
  void exclude_trades(const ExchangeState& state, EngineId engine_id, Bytes trades);
  /// The account's use is known to be within its balance.
  void release_credit(ExchangeState& state, AccountId account_id);
  /// Releases one account for a new day. Returns false if none is left.
  [[nodiscard]] bool release_next_credit(ExchangeState& state);

  [[nodiscard]] bool is_empty() const { return measurements_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, measurements_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, measurements_); }

 private:
  struct Measurement {
    Sequence sequence{};  // Of the account's newest change. Reports for earlier ones are ignored.
    EngineMask awaited_engines = 0;
    /// A bound from before the change. The reports can exceed it, because before rule version 4
    /// a trade after one engine's report counts as both open and filled.
    Money max_use;
    Money open_amount;  // Less the excluded trades.
    MoneyCounter buy_counter;
  };

  std::map<AccountId, Measurement> measurements_;
};

}  // namespace kestrel
