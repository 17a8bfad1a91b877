#pragma once

#include <algorithm>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <vector>

#include "checker/band_history.h"
#include "wire/stream_event.h"

namespace kestrel::history {

/// The values that one setting has had.
template <typename Value>
class Timeline {
 public:
  /// `sequence` is not below any earlier one.
  void add_value(Sequence sequence, const Value& value) { entries_.push_back({sequence, value}); }

  /// Returns `Value{}` if nothing was set through `sequence`.
  [[nodiscard]] Value get_value(Sequence sequence) const {
    const auto next = std::ranges::upper_bound(entries_, sequence, {}, &Entry::sequence);
    return next == entries_.begin() ? Value{} : std::prev(next)->value;
  }

 private:
  struct Entry {
    Sequence sequence{};
    Value value;
  };

  std::vector<Entry> entries_;
};

template <typename Key, typename Value>
[[nodiscard]] Value get_setting(const std::map<Key, Timeline<Value>>& timelines, const Key& key,
                                Sequence sequence) {
  const auto entry = timelines.find(key);
  return entry == timelines.end() ? Value{} : entry->second.get_value(sequence);
}

/// The listings, and the limits that apply to many accounts: of instruments, and of firms.
class LimitHistory {
 public:
  void on_event(const StreamEvent& event) {
    if (event.type == EventType::kInstrumentChanged) {
      const auto instrument = event.get_body<Instrument>();
      if (instrument_ids_.emplace(get_key(instrument.symbol), instrument.id).second) {
        ++symbol_counts_[hash_symbol(instrument.symbol)];
      }
    } else if (event.type == EventType::kInstrumentLimitsSet) {
      const auto limits = event.get_body<InstrumentLimits>();
      instrument_limits_[limits.symbol].add_value(event.sequence, limits);
    } else if (event.type == EventType::kFirmChanged) {
      const Firm firm = event.get_body<FirmChange>().firm;
      if (firm.is_killed || firm.is_suspended || blocked_firms_.contains(firm.id)) {
        blocked_firms_[firm.id].add_value(event.sequence, firm.is_killed || firm.is_suspended);
      }
    }
  }

  [[nodiscard]] bool has_had_limits() const {
    return !instrument_limits_.empty() || !blocked_firms_.empty();
  }
  [[nodiscard]] InstrumentLimits get_instrument_limits(Symbol symbol, Sequence sequence) const {
    return get_setting(instrument_limits_, symbol, sequence);
  }
  [[nodiscard]] bool is_firm_blocked(FirmId firm_id, Sequence sequence) const {
    return get_setting(blocked_firms_, firm_id, sequence);
  }
  [[nodiscard]] std::optional<InstrumentId> find_instrument_id(Symbol symbol) const {
    const auto entry = instrument_ids_.find(get_key(symbol));
    return entry == instrument_ids_.end() ? std::nullopt : std::optional{entry->second};
  }
  /// Returns whether no other listing has the SymbolHash of the listed `symbol`.
  [[nodiscard]] bool has_unique_hash(Symbol symbol) const {
    return symbol_counts_.at(hash_symbol(symbol)) == 1;
  }

 private:
  [[nodiscard]] static std::uint64_t get_key(Symbol symbol) {
    return std::bit_cast<std::uint64_t>(symbol);
  }

  std::map<Symbol, Timeline<InstrumentLimits>> instrument_limits_;
  std::map<FirmId, Timeline<bool>> blocked_firms_;
  boost::unordered_flat_map<std::uint64_t, InstrumentId> instrument_ids_;
  boost::unordered_flat_map<SymbolHash, std::uint32_t> symbol_counts_;
};

}  // namespace kestrel::history
