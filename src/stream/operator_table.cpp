#include "stream/operator_table.h"

#include <algorithm>

#include "wire/stream_event.h"

namespace kestrel {

void OperatorTable::set_operator(const Operator& entry) {
  if (const Operator* previous = find_operator(entry.name)) {
    active_names_by_id_.erase(previous->id);
    active_names_by_token_.erase(previous->token_hash);
  }
  operators_[entry.name] = entry;
  last_id_ = std::max(last_id_, entry.id);
  if (!entry.is_revoked) {
    active_names_by_id_[entry.id] = entry.name;
    active_names_by_token_[entry.token_hash] = entry.name;
  }
}

const Operator* OperatorTable::find_operator(const OperatorName& name) const {
  const auto entry = operators_.find(name);
  return entry == operators_.end() ? nullptr : &entry->second;
}

const Operator* OperatorTable::find_active_operator(OperatorId id) const {
  const auto entry = active_names_by_id_.find(id);
  return entry == active_names_by_id_.end() ? nullptr : find_operator(entry->second);
}

const Operator* OperatorTable::find_active_operator(const TokenHash& token_hash) const {
  const auto entry = active_names_by_token_.find(token_hash);
  return entry == active_names_by_token_.end() ? nullptr : find_operator(entry->second);
}

void OperatorTable::append_genesis_events(std::vector<GenesisEvent>& events) const {
  for (const auto& [name, entry] : operators_) {
    events.push_back({.type = to_underlying(EventType::kOperatorChanged),
                      .body = make_event(EventType::kOperatorChanged, kNoAccount, entry).body});
  }
}

}  // namespace kestrel
