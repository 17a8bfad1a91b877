#include "gateway/orders/mass_cancel_table.h"

#include <iterator>

namespace kestrel::gateway {

// A multimap appends to the entries with an equal key, and only the newest can be incomplete.
MassCancelTable::MassCancels::iterator MassCancelTable::find_incomplete_mass_cancel(
    OrderId order_id) {
  const auto [first, last] = mass_cancels_.equal_range(order_id);
  return first == last || std::prev(last)->second.has_last_request ? mass_cancels_.end()
                                                                   : std::prev(last);
}

std::uint32_t MassCancelTable::add_request(OrderId order_id, EngineId engine_id,
                                           RequestPosition position) {
  auto entry = find_incomplete_mass_cancel(order_id);
  if (entry == mass_cancels_.end()) {
    entry = mass_cancels_.emplace(order_id, MassCancel{});
  }
  ++entry->second.unanswered_count;
  last_number_ = requests_.empty() ? 1 : last_number_ + 1;
  requests_.emplace(std::pair{engine_id, last_number_}, Request{entry, position});
  return last_number_;
}

bool MassCancelTable::defer_answer(const Answer& answer) {
  const auto entry = find_incomplete_mass_cancel(answer.request.order_id);
  if (entry == mass_cancels_.end()) {
    return false;
  }
  entry->second.has_last_request = true;
  entry->second.answer = answer;
  return true;
}

std::optional<MassCancelTable::Answer> MassCancelTable::remove_request(EngineId engine_id,
                                                                       std::uint32_t number,
                                                                       bool is_rejected) {
  const auto entry = requests_.at({engine_id, number}).mass_cancel;
  requests_.erase({engine_id, number});
  MassCancel& mass_cancel = entry->second;
  if (--mass_cancel.unanswered_count == 0) {
    return mass_cancels_.extract(entry).mapped().answer;
  }
  return is_rejected ? std::exchange(mass_cancel.answer, std::nullopt) : std::nullopt;
}

std::optional<RequestPosition> MassCancelTable::find_oldest_position(EngineId engine_id) const {
  const auto entry = requests_.lower_bound({engine_id, 0});
  if (entry == requests_.end() || entry->first.first != engine_id) {
    return std::nullopt;
  }
  return entry->second.position;
}

std::uint32_t MassCancelTable::mark_previous_day() {
  std::uint32_t marked_count = 0;
  for (auto& [order_id, mass_cancel] : mass_cancels_) {
    if (mass_cancel.answer && !std::exchange(mass_cancel.answer->is_of_previous_day, true)) {
      ++marked_count;
    }
  }
  return marked_count;
}

}  // namespace kestrel::gateway
