#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "core/reference_data.h"
#include "core/sharded_map.h"
#include "core/snapshot_vector.h"
#include "core/time.h"

namespace kestrel {

/// The outcomes of administrative requests, so that none applies twice, and no delayed copy applies
/// after the requester has received a refusal. An outcome is dropped only once its id is refused.
///
/// A generated id has a date, and can be dropped once an id that is more than kLifetimeDays newer
/// has completed. The newest kMinDatedCount stay in any case, so that actions under a clock that is
/// ahead neither drop nor expire the current ids. A chosen id never expires.
class RequestLog {
 public:
  static constexpr std::uint64_t kCapacity = 4'000'000;  // Of chosen ids, and of dated ids.
  static constexpr int kLifetimeDays = kRequestLifetimeDays;
  static constexpr std::uint64_t kMinDatedCount = 65'536;

  explicit RequestLog(const Genesis& genesis, std::uint64_t capacity = kCapacity);

  /// Returns the outcome with the id of `request`, or null.
  [[nodiscard]] const CompletedRequest* find_request(const CompletedRequest& request) const;
  /// For an id that find_request does not know. Returns kOk, kRequestIdExpired or
  /// kRequestTableFull. If `is_date_recent`, the id expires only if it may have been dropped.
  [[nodiscard]] RequestStatus check_new_id(const CompletedRequest& request,
                                           bool is_date_recent = false) const;
  /// Returns the date with which to add `request`. That is its own, or `today` for a kill that no
  /// longer fits among the chosen ids. Such kills leave half of the dated capacity to other ids.
  [[nodiscard]] Date select_storage_date(const CompletedRequest& request, Date today) const;
  /// Ignores a known id. A kill comes here even if check_new_id refuses it, and is kept up to twice
  /// the capacity. Without `keeps_min_count`, as for the log entries of earlier releases, the date
  /// of `request` expires all older ids at once.
  void add_request(const CompletedRequest& request, bool keeps_min_count = false);
  /// Sets `sequence` and `engine_mask` of the outcome with the id of `request`, if it has one.
  void update_confirmation(const CompletedRequest& request);

  /// Makes the generation that starts from `genesis` continue this log.
  void copy_to_genesis(Genesis& genesis, Date today = get_date(read_clocks().wall)) const;
  [[nodiscard]] std::size_t get_state_size() const;
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  using Key = std::pair<RequestId, std::uint64_t>;

  struct DatedSlot {
    CompletedRequest request;
    std::uint64_t next_index = 0;  // The slots form a ring, in the order of completion.
  };

  struct Location {
    std::uint32_t index = 0;
    bool is_dated = false;
  };

  /// Returns the index of the oldest slot, if it is expired once an id of `date` has completed.
  [[nodiscard]] std::optional<std::uint64_t> find_reusable_slot(Date date) const;
  /// Returns how many outcomes take space that `request` could use.
  [[nodiscard]] std::uint64_t count_occupied_slots(const CompletedRequest& request) const;
  [[nodiscard]] bool is_in_transfer_filter(RequestId request_id) const;
  void add_dated_request(const CompletedRequest& request, bool keeps_min_count);
  void index_request(const CompletedRequest& request, std::size_t index);

  std::uint64_t capacity_;
  SnapshotVector<CompletedRequest> chosen_requests_;
  SnapshotVector<DatedSlot> dated_slots_;
  std::uint64_t newest_index_ = 0;  // In `dated_slots_`. Its successor is the oldest.
  Date newest_date_{};              // Every dropped id is expired as of this date.
  /// A Bloom filter of the transfers that the first release evicted. Nothing is added to it.
  SnapshotVector<std::uint64_t> filter_words_;
  ShardedMap<Key, Location, 11> locations_;
};

}  // namespace kestrel
