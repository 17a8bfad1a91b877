#pragma once

#include <array>
#include <cstdint>

#include "core/cluster_config.h"
#include "core/flag.h"
#include "core/node_id.h"
#include "replication/log_entry.h"

namespace kestrel::replication {

/// Returns the only replica that may lead `view`. View 0 precedes the first election.
[[nodiscard]] constexpr std::uint8_t get_view_owner(std::uint64_t view) {
  return view == 0 ? 0 : (view - 1) % kReplicaCount;
}

/// Returns the lowest view above `view` that `replica_index` owns.
[[nodiscard]] constexpr std::uint64_t get_next_view(std::uint64_t view,
                                                    std::uint8_t replica_index) {
  return view + 1 + (replica_index + kReplicaCount - get_view_owner(view + 1)) % kReplicaCount;
}

/// What a replica knows about its own storage. Only kIntact votes and counts toward a commit.
enum class Integrity : std::uint8_t {
  kIntact,    // It has everything that it acknowledged.
  kSynced,    // Clean stop or fsync mode: intact, unless the disk is an old copy.
  kUnsynced,  // Power loss: the end of the journal may be missing.
  kDamaged,   // Acknowledged entries are missing or corrupt. The view is known.
  kEmpty,     // New or erased: even the view is unknown.
};

enum class ReplicaRole : std::uint8_t { kLeaderless, kCandidate, kLeader, kBackup, kStopped };

/// The first field of every message.
enum class MessageTag : std::uint32_t { kPrepare, kChunk, kAck, kStatus, kDigest, kHandover };

/// Leader to backup; the entries after `previous` follow. With none it is a probe, which serves
/// as the heartbeat and asks for every gap through `previous`.
struct Prepare {
  MessageTag tag = MessageTag::kPrepare;
  std::uint32_t entry_count = 0;
  std::uint64_t view = 0;
  Duration send_time{};
  LogPosition previous;
  std::uint64_t commit_index = 0;
  std::uint64_t quorum_index = 0;  // The leader's copy counts toward a commit through this index.
};

[[nodiscard]] inline std::size_t get_max_entry_size(const ClusterConfig& config) {
  return config.get_max_payload_size() - sizeof(Prepare);
}

/// Leader to backup; chunk `previous_number` + 1 of a checkpoint follows. Empty, it is a probe.
struct Chunk {
  MessageTag tag = MessageTag::kChunk;
  std::uint32_t previous_number = 0;
  std::uint64_t view = 0;
  Duration send_time{};
  LogPosition checkpoint;
  std::uint64_t checkpoint_size = 0;
};

/// The log indexes or chunk numbers in (`previous`, `last`].
struct Gap {
  std::uint64_t previous = 0;
  std::uint64_t last = 0;

  bool operator==(const Gap&) const = default;
};

/// Backup to leader; the gaps to retransmit follow.
struct Ack {
  MessageTag tag = MessageTag::kAck;
  Flag is_probe_reply = false;
  Flag requests_leadership = false;
  std::array<std::uint8_t, 2> padding{};
  std::uint64_t view = 0;
  std::uint64_t nonce = 0;          // Changes when the backup restarts.
  Duration echoed_send_time{};      // 0 if no message caused this ack.
  std::uint64_t matched_index = 0;  // The two logs are equal through this index.
  std::uint64_t quorum_index = 0;   // The backup's copy counts toward a commit through this index.
  std::uint64_t checkpoint_index = 0;  // If not 0, `chunk_count` and the gaps refer to its chunks.
  std::uint64_t chunk_count = 0;
};

/// A replica's whole election state. Depending on its fields it is a pre-vote, a vote request, a
/// vote, a recovery request or a recovery response.
struct Status {
  MessageTag tag = MessageTag::kStatus;
  ReplicaRole role{};
  Integrity integrity{};
  Flag is_synced = false;  // `view` is on disk: the sender accepts no entry of a lower view again.
  Flag is_request = false;
  std::uint64_t view = 0;
  std::uint64_t nonce = 0;
  std::uint64_t echoed_nonce = 0;  // Proves that this was sent after the recipient started.
  std::uint64_t voter_view = 0;    // The highest view in which the sender may have acknowledged.
  LogPosition last_position;
};

/// Leader to replica 0, which has its whole log: start an election without a pre-vote.
struct Handover {
  MessageTag tag = MessageTag::kHandover;
  std::uint32_t padding = 0;
  std::uint64_t view = 0;
};

struct Digest {
  MessageTag tag = MessageTag::kDigest;
  std::uint32_t padding = 0;
  std::uint64_t index = 0;
  std::uint64_t hash = 0;  // Of the checkpoint at `index`.
};

}  // namespace kestrel::replication
