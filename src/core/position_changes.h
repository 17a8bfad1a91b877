#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "core/ids.h"
#include "core/serialization.h"

namespace kestrel {

/// Counts by how many shares some positions change, for the breaks that are in progress. No group
/// keeps positions, so a count brings one that was read earlier up to date.
class PositionChanges {
 public:
  struct Key {
    AccountId account_id{};
    InstrumentId instrument_id{};
    std::uint16_t padding = 0;
    MatchNumber match_number{};  // Whose break needs the count.

    auto operator<=>(const Key&) const = default;
  };

  /// Starts the count at 0.
  void start_count(const Key& key) { changes_[key] = 0; }
  [[nodiscard]] bool has_count(const Key& key) const { return changes_.contains(key); }
  /// Ends the count, and returns the shares bought less those sold. Returns 0 without a count.
  std::int64_t finish_count(const Key& key) {
    const auto entry = changes_.extract(key);
    return entry ? entry.mapped() : 0;
  }

  /// `quantity` is negative if the buyer and the seller are to be exchanged, as for a break.
  [[gnu::noinline]] void add_match(InstrumentId instrument_id, AccountId buyer_id,
                                   AccountId seller_id, std::int64_t quantity) {
    add_change(buyer_id, instrument_id, quantity);
    add_change(seller_id, instrument_id, -quantity);
  }

  [[nodiscard]] bool is_empty() const { return changes_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, changes_); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, changes_); }

 private:
  void add_change(AccountId account_id, InstrumentId instrument_id, std::int64_t quantity) {
    for (auto entry = changes_.lower_bound({account_id, instrument_id});
         entry != changes_.end() && entry->first.account_id == account_id &&
         entry->first.instrument_id == instrument_id;
         ++entry) {
      entry->second += quantity;
    }
  }

  std::map<Key, std::int64_t> changes_;
};

}  // namespace kestrel
