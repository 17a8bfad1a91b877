#pragma once

#include <memory>
#include <optional>

#include "channel/service_machine.h"
#include "replication/checkpoint_image.h"
#include "replication/log_segment.h"
#include "sequencer/replayed_sequencer.h"
#include "standby/journal_copy.h"
#include "standby/messages.h"
#include "storage/tolerant_reader.h"

namespace kestrel::standby {

/// What a Follower's disk must have.
struct SyncedExtent {
  std::uint64_t log_index = 0;
  Sequence journal_sequence{};  // The log has the later events.
};

/// Keeps a disk in the format of a sequencer replica's, without a vote: it applies the committed
/// entries, and writes its own log, checkpoints and trade journal. It has no clock and no socket.
///
/// After any crash, the disk's checkpoint and log reach get_synced_sequence(), and its journal
/// reaches that checkpoint. Every method blocks. After a failure, open a new Follower.
class Follower {
 public:
  /// The arguments must outlive the result. With `skips_bad_sectors`, an unreadable log or
  /// checkpoint counts as corrupt, and is overwritten. Set it only while a replica can replace
  /// that.
  [[nodiscard]] static Result<std::unique_ptr<Follower>> open(Disk& disk,
                                                              const ClusterConfig& config,
                                                              const Genesis& genesis,
                                                              bool skips_bad_sectors = false);
  /// After a failed sync, the next Follower must not trust the cached pages.
  ~Follower() { journal_.evict_cache(); }

  [[nodiscard]] CopyRequest make_request(std::uint64_t max_size) const;
  /// Takes the reply to the newest request, from any replica of the same genesis.
  [[nodiscard]] Result<> apply_reply(const ReplyHeader& header, Bytes payload);

  /// Replaces the stored log, which may be corrupt, by a checkpoint. Requires is_following_log().
  [[nodiscard]] Result<> replace_log();

  /// Returns false while the journal is being filled up to a checkpoint.
  [[nodiscard]] bool is_following_log() const { return get_missing_range().is_empty(); }
  [[nodiscard]] SyncedExtent get_synced_extent() const {
    return {log_end_.index, checkpoint_sequence_};
  }
  [[nodiscard]] JournalLayout get_journal_layout() const { return journal_.get_layout(); }
  /// Returns the end of a whole match or action.
  [[nodiscard]] Sequence get_synced_sequence() const { return synced_sequence_; }
  /// Returns the index of the last synced log entry.
  [[nodiscard]] std::uint64_t get_synced_index() const { return log_end_.index; }

 private:
  Follower(Disk& disk, const ClusterConfig& config, const Genesis& genesis, JournalCopy journal,
           bool skips_bad_sectors);

  [[nodiscard]] SequenceRange get_missing_range() const {
    return journal_.get_missing_range(start_sequence_);
  }
  Result<> accept_checkpoint(Bytes payload);
  Result<> start_when_journal_is_complete();
  Result<> append_entries(Bytes entries);
  Result<> take_checkpoint();
  Result<> store_state();
  Result<> store_checkpoint(std::uint64_t index, Bytes image);

  Disk& disk_;
  TolerantReader tolerant_reader_{disk_};
  DiskReader& log_reader_;  // One of those two.
  JournalCopy journal_;
  Result<> journal_result_;  // The first failure to append the events of `sequencer_`.

  DiscardingTransport transport_;
  Metrics metrics_;
  NodeContext context_;
  ChannelTable channels_;
  ReplayedSequencer sequencer_;
  ServiceMachine machine_{context_, channels_, sequencer_};

  /// The log continues once the journal reaches it: the sequence of `received_checkpoint_`, or else
  /// that of the disk's newest checkpoint at the opening.
  Sequence start_sequence_;
  std::optional<replication::CheckpointImage> received_checkpoint_;
  std::uint64_t checkpoint_index_ = 0;  // Of the newest stored one.
  Sequence checkpoint_sequence_{};      // Likewise, while the log is followed.
  replication::SegmentWriter log_{disk_, false};
  LogCursor segment_start_;  // Each checkpoint starts a segment.
  LogCursor log_end_;
  Sequence synced_sequence_{};
};

}  // namespace kestrel::standby
