#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/probing_table.h"
#include "stream/positions.h"
#include "wire/position_messages.h"

namespace kestrel {

/// Sums of some of one account's executions, by instrument. They wrap around, so executions can be
/// added and subtracted in any order.
class ExecutionTotals {
 public:
  /// `event` is an execution. Only those of `generation` count in `execution_count`.
  void add_execution(const StreamEvent& event, std::uint8_t generation) {
    add_entry(make_entry(event, generation));
  }
  void subtract_execution(const StreamEvent& event, std::uint8_t generation) {
    PositionEntry entry = make_entry(event, generation);
    entry.execution_count = -entry.execution_count;
    entry.bought_quantity = -entry.bought_quantity;
    entry.sold_quantity = -entry.sold_quantity;
    add_entry(entry);
  }
  void add_totals(const ExecutionTotals& other) {
    for (const PositionEntry& entry : other.list_entries()) {
      add_entry(entry);
    }
  }
  /// Ignores a second entry of an instrument. `entry.id` is not 0.
  void insert_entry(const PositionEntry& entry) {
    if (entries_.find(entry.id) == nullptr) {
      entries_.insert(entry);
    }
  }
  void prefetch_entry(InstrumentId instrument_id) const {
    entries_.prefetch(get_entry_id(instrument_id));
  }

  [[nodiscard]] Position get_position(InstrumentId instrument_id) const {
    const PositionEntry* const entry = entries_.find(get_entry_id(instrument_id));
    return entry == nullptr ? Position{} : Position{entry->bought_quantity, entry->sold_quantity};
  }
  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }
  /// Sorts them by id. In the table's order, inserting them into another takes quadratic time.
  [[nodiscard]] std::vector<PositionEntry> list_entries() const {
    std::vector<PositionEntry> entries;
    entries.reserve(entries_.size());
    entries_.visit_entries([&](const PositionEntry& entry) { entries.push_back(entry); });
    std::ranges::sort(entries, {}, &PositionEntry::id);
    return entries;
  }

 private:
  static std::uint32_t get_entry_id(InstrumentId instrument_id) {
    return to_underlying(instrument_id) + 1U;
  }

  static PositionEntry make_entry(const StreamEvent& event, std::uint8_t generation) {
    const auto report = event.get_body<TradeReport>();
    Position position;
    position.add_execution(event);
    return {.id = get_entry_id(report.instrument_id),
            .engine_id = get_engine_id(report.match_number),
            .execution_count = get_generation(event.sequence) == generation ? 1U : 0U,
            .bought_quantity = position.bought_quantity,
            .sold_quantity = position.sold_quantity};
  }

  void add_entry(const PositionEntry& entry) {
    PositionEntry* const sum = entries_.find(entry.id);
    if (sum == nullptr) {
      return entries_.insert(entry);
    }
    sum->engine_id = entry.execution_count != 0 ? entry.engine_id : sum->engine_id;
    sum->execution_count += entry.execution_count;
    sum->bought_quantity += entry.bought_quantity;
    sum->sold_quantity += entry.sold_quantity;
  }

  ProbingTable<PositionEntry, 4> entries_;
};

}  // namespace kestrel
