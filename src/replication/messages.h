#pragma once

#include <array>
#include <cstdint>

#include "core/cluster_config.h"
#include "core/flag.h"
#include "core/node_id.h"
#include "replication/log_entry.h"
#include "replication/stall_meter.h"

namespace kestrel::replication {

/// Returns the only replica that may lead `view`. View 0 precedes the first election.
[[nodiscard]] constexpr std::uint8_t get_view_owner(std::uint64_t view) {
  return view == 0 ? 0 : (view - 1) % kReplicaCount;
}

[[nodiscard]] constexpr std::uint8_t get_third_index(std::uint8_t first, std::uint8_t second) {
  return kReplicaCount - first - second;
}

/// Returns the lowest view above `view` that `replica_index` owns.
[[nodiscard]] constexpr std::uint64_t get_next_view(std::uint64_t view,
                                                    std::uint8_t replica_index) {
  return view + 1 + (replica_index + kReplicaCount - get_view_owner(view + 1)) % kReplicaCount;
}

/// What a replica knows about its own storage. Only kIntact votes and counts toward a commit.
enum class Integrity : std::uint8_t {
  kIntact,    // It has everything that it acknowledged.
  kSynced,    // Power loss in fsync mode: it has what it acknowledged, unless the disk is old.
  kUnsynced,  // Power loss: the end of the log may be missing.
  kDamaged,   // Acknowledged entries are missing or corrupt. The view is known.
  kEmpty,     // New or erased: even the view is unknown.
  kClosed,    // Clean stop: it has all that it appended, unless the disk is an old copy.
};

enum class ReplicaRole : std::uint8_t { kLeaderless, kCandidate, kLeader, kBackup, kStopped };

/// The first field of every message.
enum class MessageTag : std::uint8_t {
  kAppend,
  kUnsyncedAppend,  // Like kAppend, but the leader's copy does not count toward a commit yet.
  kPrepare,
  kHeartbeat,
  kChunk,
  kAck,
  kStatus,
  kDigest,
  kHandover,
  kPing,
  kStallReport,
};

/// Leader to backup; entries follow whose predecessor is of the leader's own view. Their checksums
/// confirm the view and the whole index, so that one order still fits a cache line.
class Append {
 public:
  Append() = default;
  Append(bool is_leader_durable, std::uint64_t previous_index)
      : bits_{
            static_cast<std::uint32_t>(previous_index << kTagBits) |
            to_underlying(is_leader_durable ? MessageTag::kAppend : MessageTag::kUnsyncedAppend)} {}

  [[nodiscard]] bool is_leader_durable() const {
    return static_cast<MessageTag>(bits_) == MessageTag::kAppend;
  }
  /// Returns the index that has the header's low 24 bits and is nearest to `nearby_index`.
  [[nodiscard]] std::uint64_t get_previous_index(std::uint64_t nearby_index) const {
    const auto difference =
        static_cast<std::int32_t>(bits_ - static_cast<std::uint32_t>(nearby_index << kTagBits));
    return nearby_index + (difference >> kTagBits);
  }

 private:
  static constexpr int kTagBits = 8;

  std::uint32_t bits_ = 0;
};

/// Leader to backup; the entries after `previous` follow.
struct Prepare {
  MessageTag tag = MessageTag::kPrepare;
  Flag is_leader_durable = false;
  std::array<std::uint8_t, 6> padding{};
  std::uint64_t view = 0;
  LogPosition previous;
};

[[nodiscard]] inline std::size_t get_max_entry_size(const ClusterConfig& config) {
  return config.get_max_payload_size() - sizeof(Prepare);
}

/// Leader to backup. It asks for an ack with every gap through `last_sent`.
struct Heartbeat {
  MessageTag tag = MessageTag::kHeartbeat;
  Flag requests_ping = false;  // The leader suspects its own link.
  Flag is_unanswered = false;  // Its acks are lost, so its messages do not prevent a timeout.
  Flag accepts_stall_reports = true;  // Release 0.3 sends false.
  Flag is_blocked = false;            // See BlockageDetector. Release 0.4.0 sends false.
  Flag is_only_backup = false;        // The other has long been silent. Release 0.4.0 sends false.
  std::array<std::uint8_t, 2> padding{};
  std::uint64_t view = 0;
  HistoryId history_id{};
  LogTime send_time;
  LogPosition last_sent;
  std::uint64_t commit_index = 0;
  std::uint64_t quorum_index = 0;  // The leader's copy counts toward a commit through this index.
  std::uint64_t requested_sync_index = 0;
  std::uint64_t group_synced_index = 0;
  std::uint64_t echoed_nonce = 0;  // These two are from the backup's newest ack.
  LogTime echoed_ack_time;
};

/// Leader to backup; chunk `previous_number` + 1 of a checkpoint follows. Empty, it is a heartbeat.
struct Chunk {
  MessageTag tag = MessageTag::kChunk;
  std::array<std::uint8_t, 3> padding{};
  std::uint32_t previous_number = 0;
  std::uint64_t view = 0;
  LogTime send_time;
  LogPosition checkpoint;
  std::uint64_t checkpoint_size = 0;
};

/// The log indexes or chunk numbers in (`previous`, `last`].
struct Gap {
  std::uint64_t previous = 0;
  std::uint64_t last = 0;

  bool operator==(const Gap&) const = default;
};

/// What a backup is fit for.
struct Readiness {
  Flag can_respond = false;  // It serves, and is not replaying or catching up.
  Flag can_lead = false;     // It also has everything that is outside the checkpoint.
};

inline constexpr std::size_t kPingTrainBytes = 64 << 10;

struct LinkSample {
  Duration round_trip{};  // 0 until it is measured.
  Duration train_time{};  // For sending kPingTrainBytes.
};

/// Backup to leader; the gaps to retransmit follow.
struct Ack {
  MessageTag tag = MessageTag::kAck;
  Flag is_heartbeat_reply = false;
  Readiness readiness;
  std::uint32_t chunk_count = 0;
  std::uint64_t view = 0;
  std::uint64_t nonce = 0;   // Changes when the backup restarts.
  std::uint64_t number = 0;  // Rises by 1 with each ack of this process.
  LogTime echoed_send_time;  // Of the newest heartbeat or chunk that this process has received.
  LogTime send_time;         // On the backup's clock, which can be ahead of the leader's.
  WallTime wall_time;
  LinkSample backup_link;          // To the other backup.
  HistoryPosition matched;         // The two logs are equal through this entry.
  std::uint64_t quorum_index = 0;  // The backup's copy counts toward a commit through this index.
  std::uint64_t synced_index = 0;
  Duration sync_duration{};  // Of the last sync, or of the one in progress if that is longer.
  std::uint64_t requested_sync_index = 0;
  std::uint64_t checkpoint_index = 0;  // If not 0, `chunk_count` and the gaps refer to its chunks.
};

/// A replica's whole election state. Depending on its fields it is a pre-vote, a vote request, a
/// vote, a recovery request or a recovery response.
struct Status {
  MessageTag tag = MessageTag::kStatus;
  ReplicaRole role{};
  Integrity integrity{};
  Flag is_synced = false;  // `view` is on disk: the sender accepts no entry of a lower view again.
  Flag is_request = false;
  std::uint8_t padding = 0;
  /// How many of the recipient's processes the sender has seen, through that of `echoed_nonce`. It
  /// is 0 if unknown, as in release 0.4.0. See Witness.
  std::uint16_t process_count = 0;
  std::uint64_t view = 0;
  std::uint64_t nonce = 0;
  std::uint64_t echoed_nonce = 0;  // Proves that this was sent after the recipient started.
  std::uint64_t voter_view = 0;    // The highest view in which the sender may have acknowledged.
  MonotonicTime send_time;
  MonotonicTime echoed_send_time;   // Of the status with `echoed_nonce`.
  std::uint64_t log_time_view = 0;  // If not 0, `log_time` is not behind this view's leader.
  LogTime log_time;
  LogPosition last_position;
  LogPosition commit_position;  // Shows whether two replicas share a history.
};

/// Leader to a backup: start an election without a pre-vote.
struct Handover {
  MessageTag tag = MessageTag::kHandover;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t view = 0;
};

/// Between the backups, to compare their link with the leader's. A train is a kFirst ping, others
/// with kPingTrainBytes of padding, and a kLast one. Those two are answered.
struct Ping {
  enum class Part : std::uint8_t { kFirst, kPadding, kLast };

  MessageTag tag = MessageTag::kPing;
  Part part{};
  Flag is_reply = false;
  std::array<std::uint8_t, 5> padding{};
  MonotonicTime send_time;
};

/// Backup to leader: sent in each period of its StallMeter while the group is busy.
struct StallReport {
  MessageTag tag = MessageTag::kStallReport;
  StallShare share;
  std::array<std::uint8_t, 5> padding{};
};

struct Digest {
  MessageTag tag = MessageTag::kDigest;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t index = 0;
  std::uint64_t hash = 0;  // Of the checkpoint at `index`.
};

}  // namespace kestrel::replication
