#include "replication/digest_checker.h"

#include <spdlog/spdlog.h>

namespace kestrel::replication {
namespace {

constexpr std::size_t kRetainedIndexCount = 8;
constexpr Duration kResendInterval = 1s;

}  // namespace

void DigestChecker::on_digest(std::uint8_t replica_index, const Digest& digest) {
  Hashes& hashes = hashes_by_index_[digest.index];
  if (hashes[replica_index] == digest.hash) {
    return;
  }
  hashes[replica_index] = digest.hash;
  const bool is_local = replica_index == group_.replica_index;
  if (is_local) {
    newest_digest_ = digest;
    next_send_time_ = group_.active_time;
  }
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    if (is_local || peer_index == replica_index) {
      compare_with_peer(digest.index, hashes, peer_index);
    }
  }
  if (hashes_by_index_.size() > kRetainedIndexCount) {
    hashes_by_index_.erase(hashes_by_index_.begin());
  }
}

void DigestChecker::compare_with_peer(std::uint64_t index, const Hashes& hashes,
                                      std::uint8_t peer_index) {
  const auto& local_hash = hashes[group_.replica_index];
  const auto& peer_hash = hashes[peer_index];
  if (!local_hash || !peer_hash) {
    return;
  }
  if (local_hash == peer_hash) {
    group_.metrics.digest_matches.add();
    return;
  }
  group_.metrics.digest_mismatches.add();
  spdlog::error("{}: state digest {:016x} at index {} differs from {:016x} of replica {}",
                group_.name, *local_hash, index, *peer_hash, peer_index);
  if (hashes[group_.peer_indexes[0]] == hashes[group_.peer_indexes[1]]) {
    diverged_index_ = index;
  }
}

void DigestChecker::poll() {
  if (newest_digest_ && group_.active_time >= next_send_time_) {
    group_.broadcast_message(*newest_digest_);
    next_send_time_ = group_.active_time + kResendInterval;
  }
}

}  // namespace kestrel::replication
