#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "stream/account_ledger.h"

namespace kestrel {

/// The part of the reference data that limits trading and has no room in a ledger or an instrument:
/// firms, position limits, instrument limits, engine sets and the credit that a balance does not
/// show.
class RiskSettings {
 public:
  using AmountMap = std::map<AccountId, Money>;

  explicit RiskSettings(std::span<const Firm> firms);

  /// Ignores the events that concern other reference data.
  void apply_event(const StreamEvent& event);
  /// Returns the events that rebuild all of this object but its firms.
  [[nodiscard]] std::vector<GenesisEvent> list_genesis_events() const;

  [[nodiscard]] std::span<const Firm> get_firms() const { return firms_; }
  [[nodiscard]] const Firm& get_firm(FirmId firm_id) const {
    return firms_.at(to_underlying(firm_id));
  }
  /// Returns null if there is no such firm.
  [[nodiscard]] const Firm* find_firm(const FirmName& name) const;

  /// Returns false if no order needs get_instrument_limits or get_firm.
  [[nodiscard]] bool has_order_rules() const { return has_order_rules_; }
  [[nodiscard]] InstrumentLimits get_instrument_limits(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < instrument_limits_.size() ? instrument_limits_[index] : InstrumentLimits{};
  }

  [[nodiscard]] bool has_position_limits(AccountId account_id) const;
  /// Returns the limit of the instrument, or else of all instruments, or else null.
  [[nodiscard]] const PositionLimit* find_position_limit(AccountId account_id,
                                                         InstrumentId instrument_id) const;
  [[nodiscard]] std::vector<PositionLimit> list_position_limits(AccountId account_id) const;

  /// Returns false unless some account has ever had an engine set.
  [[nodiscard]] bool has_engine_sets() const { return !engine_sets_.empty(); }
  [[nodiscard]] EngineSetChange get_engine_set(AccountId account_id) const;

  [[nodiscard]] const AmountMap& get_next_balances() const { return next_balances_; }
  [[nodiscard]] const AmountMap& get_retained_credits() const { return retained_credits_; }
  [[nodiscard]] std::optional<Money> find_next_balance(AccountId account_id) const;
  /// Returns 0 if the account's use is known to be within its balance.
  [[nodiscard]] Money get_retained_credit(AccountId account_id) const;
  /// Returns what the account counts against its firm's limit: the highest of its balance, its use
  /// and its next day's balance.
  [[nodiscard]] Money compute_credit(AccountId account_id, Money balance) const;

 private:
  void set_firm(const Firm& firm);
  void set_instrument_limits(const InstrumentLimits& limits);
  void set_position_limit(const PositionLimit& limit);
  void update_order_rules();

  bool has_order_rules_ = false;
  std::size_t blocked_firm_count_ = 0;
  std::vector<Firm> firms_;
  std::map<FirmName, FirmId> firm_ids_;
  std::vector<InstrumentLimits> instrument_limits_;  // By id, through the last that has a limit.
  /// No list is empty. Each ascends by instrument, so a limit of all instruments is last.
  boost::unordered_flat_map<AccountId, boost::container::small_vector<PositionLimit, 1>>
      position_limits_;
  /// A set of all engines stays, for its `void_epoch`.
  boost::unordered_flat_map<AccountId, EngineSetChange> engine_sets_;
  AmountMap next_balances_;
  AmountMap retained_credits_;
};

}  // namespace kestrel
