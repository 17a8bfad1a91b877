#pragma once

#include <vector>

#include "gateway/orders/engine_link.h"
#include "wire/engine_set_messages.h"

namespace kestrel::gateway {

/// An account's engine set when the sequencer made one reply. By default it has every engine.
struct GrantScope {
  [[nodiscard]] EngineSet get_fenced_engines() const {
    return EngineSet{header.engines | header.leaving_engines};
  }
  /// Returns whether the sequencer answers for the engine, so that it gets no fence.
  [[nodiscard]] bool is_omitted(EngineId engine_id) const {
    return !get_fenced_engines()[to_underlying(engine_id)];
  }

  /// Returns what an omitted engine would reply to a fence, once it has started the sequencer's
  /// day.
  [[nodiscard]] FenceReply make_reply(EngineId engine_id, AccountId account_id, Epoch epoch) const {
    const auto entry = std::ranges::find(counters, engine_id, &FinalCounters::engine_id);
    const FinalCounters values = entry == counters.end() ? FinalCounters{} : *entry;
    return {.account_id = account_id,
            .epoch = epoch,
            .net_reserved = values.net_reserved,
            .execution_count = values.execution_count,
            .last_match_number = values.last_match_number,
            .day_number = header.day_number,
            .break_count = values.break_count,
            .buy_counter = values.buy_counter,
            .sell_counter = values.sell_counter,
            .carried_counter = values.buy_counter};
  }

  EngineScope header;
  std::vector<FinalCounters> counters;
};

}  // namespace kestrel::gateway
