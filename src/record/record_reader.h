#pragma once

#include <list>

#include "record/engine_replay.h"

namespace kestrel::record {

using EventPage = RecordBody<RecordPage, OrderEvent>;

/// Answers queries by replaying the record. It keeps a few replays, so that a query's next page and
/// the readers of the log's end continue one. For one thread at a time.
class RecordReader {
 public:
  /// A query returns a kPartial page after about this time.
  static constexpr Duration kTimeSlice = 200ms;

  RecordReader(const NodeContext& node, RecordStore& store) : node_{node}, store_{store} {}

  /// The live log is committed through `readable_index`. `account_ids` ascend. After a failure, a
  /// repeated query may succeed: it avoids a file that was corrupt or has moved.
  [[nodiscard]] Result<EventPage> read_events(RecordQuery query,
                                              std::span<const AccountId> account_ids,
                                              std::uint64_t readable_index);
  /// Returns the orders that are open at `query.last_index` or a later one: the last `limit`, by
  /// account and order id. The ordinal of the page's `next_position` counts the others.
  [[nodiscard]] Result<EventPage> list_open_orders(const RecordQuery& query,
                                                   std::span<const AccountId> account_ids,
                                                   std::uint64_t readable_index, std::size_t limit);
  [[nodiscard]] Result<std::vector<RecordRange>> list_ranges(std::uint64_t readable_index);
  /// Returns an index through which the log has all of the day, or else `readable_index`.
  [[nodiscard]] Result<std::uint64_t> find_day_end(std::uint32_t day_number,
                                                   std::uint64_t readable_index);
  /// Frees the replays that no query has used for a while.
  void expire_replays();

 private:
  struct CachedReplay {
    std::uint8_t generation = 0;
    std::unique_ptr<EngineReplay> replay;
    MonotonicTime use_time;
  };

  /// The files that one query reads.
  struct FileView {
    FileView(std::uint8_t file_generation, RecordFiles all_files);

    std::uint8_t generation = 0;
    RecordFiles files;
    RecordFiles checkpoints;
  };

  [[nodiscard]] Result<FileView> list_files(std::uint8_t generation, std::uint64_t readable_index);
  /// Omits the archive if the local files answer `query`.
  [[nodiscard]] Result<FileView> list_needed_files(const RecordQuery& query,
                                                   std::uint64_t readable_index);
  [[nodiscard]] Result<std::unique_ptr<EngineReplay>> start_replay(const FileView& view,
                                                                   const RecordFile& checkpoint);
  [[nodiscard]] Result<RecordCheckpoint> describe_checkpoint(const FileView& view,
                                                             const RecordFile& checkpoint);
  /// Returns the number of checkpoints whose day is before `day_number`.
  [[nodiscard]] Result<std::size_t> count_earlier_checkpoints(const FileView& view,
                                                              std::uint32_t day_number);
  /// Returns the replay that reaches `position` soonest, or null if no checkpoint precedes it.
  [[nodiscard]] Result<EngineReplay*> acquire_replay(const FileView& view, EventPosition position);
  /// `replay` is null, or cannot continue.
  [[nodiscard]] Result<EventPage> describe_gap(const FileView& view, const RecordQuery& query,
                                               const EngineReplay* replay);

  const NodeContext& node_;
  RecordStore& store_;
  std::list<CachedReplay> replays_;  // The most recently used is first.
  std::map<std::pair<std::uint8_t, std::uint64_t>, RecordCheckpoint> checkpoints_;
};

}  // namespace kestrel::record
