#pragma once

#include <compare>
#include <map>

#include "core/serialization.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// The kills and the end of a day whose outcomes still have the sequence of their own event. Trades
/// can follow that, so the outcome is to get the sequence of the event that completes the action.
class AwaitedBounds {
 public:
  /// `account_id` is kNoAccount for the end of a day.
  void add_request(AccountId account_id, const CompletedRequest& request) {
    requests_.emplace(Key{.account_id = account_id, .sequence = request.sequence}, request);
  }

  /// Removes the requests of `account_id`, and calls `visit_request` with each.
  void take_requests(AccountId account_id, const auto& visit_request) {
    auto entry = requests_.lower_bound({.account_id = account_id});
    for (; entry != requests_.end() && entry->first.account_id == account_id;
         entry = requests_.erase(entry)) {
      visit_request(entry->second);
    }
  }

  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, requests_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, requests_); }

 private:
  struct Key {
    AccountId account_id{};
    std::uint32_t padding = 0;
    Sequence sequence{};

    auto operator<=>(const Key&) const = default;
  };

  std::map<Key, CompletedRequest> requests_;
};

}  // namespace kestrel
