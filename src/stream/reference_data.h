#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "core/reference_data.h"
#include "stream/firm_history.h"
#include "stream/operator_table.h"
#include "stream/risk_settings.h"
#include "stream/trading_data.h"
#include "wire/stream_event.h"

namespace kestrel {

/// What a reference event sets. An event makes every earlier one with the same key redundant.
using ReferenceKey = std::tuple<EventType, PaddedText<16>, std::uint64_t>;

[[nodiscard]] ReferenceKey get_reference_key(const StreamEvent& event);

/// Instruments, firms, logins, operators and the market state: genesis plus the stream's reference
/// events. Pointers and references to instruments are valid until the next apply_event.
class ReferenceData {
 public:
  explicit ReferenceData(const Genesis& genesis);

  /// Applies a reference event. Compaction can reorder ids and indexes, so read nothing until all
  /// events of a snapshot are applied.
  void apply_event(const StreamEvent& event);

  /// Returns nullptr if there is no such symbol.
  [[nodiscard]] const Instrument* find_instrument(Symbol symbol) const {
    const auto entry = instrument_ids_.find(std::bit_cast<std::uint64_t>(symbol));
    return entry == instrument_ids_.end() ? nullptr : &instruments_[to_underlying(entry->second)];
  }
  /// Returns nullptr if the stream has not announced `id` yet; an engine can know it earlier.
  [[nodiscard]] const Instrument* find_instrument(InstrumentId id) const {
    return to_underlying(id) < instruments_.size() ? &instruments_[to_underlying(id)] : nullptr;
  }
  /// `username` is upper case. Returns nullptr if there is no such login.
  [[nodiscard]] const Login* find_login(Username username) const;

  [[nodiscard]] std::span<const Instrument> get_instruments() const { return instruments_; }
  [[nodiscard]] const std::map<Username, Login>& get_logins() const { return logins_; }
  [[nodiscard]] const RiskSettings& get_risk_settings() const { return risk_settings_; }
  [[nodiscard]] const TradingData& get_trading_data() const { return trading_data_; }
  [[nodiscard]] const OperatorTable& get_operator_table() const { return operator_table_; }
  [[nodiscard]] const FirmHistory& get_firm_history() const { return firm_history_; }
  /// Its `engine_count` is never 0.
  [[nodiscard]] MarketState get_market_state() const { return market_state_; }

 private:
  void set_instrument(const Instrument& instrument);
  /// Creates the login if it does not exist.
  Login& ensure_login(Username username);
  void bind_account(const AccountBinding& binding);
  void set_market_state(MarketState market_state);

  std::uint8_t generation_;
  std::vector<Instrument> instruments_;
  boost::unordered_flat_map<std::uint64_t, InstrumentId> instrument_ids_;  // By symbol.
  std::map<Username, Login> logins_;
  MarketState market_state_;
  TradingData trading_data_;
  RiskSettings risk_settings_;
  OperatorTable operator_table_;
  FirmHistory firm_history_;
};

}  // namespace kestrel
