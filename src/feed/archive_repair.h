#pragma once

#include <functional>

#include "feed/feed_store.h"

namespace kestrel::feed {

/// Fills the holes of a FeedStore from its replica's two peers, one chunk at a time.
class ArchiveRepair {
 public:
  struct Request {
    std::uint8_t peer_offset = 1;  // Added to this replica's index.
    FeedPosition position;
  };

  /// Returns what to pass to a peer's FeedStore::export_chunk, or std::nullopt at the end of a pass
  /// over the current session and then the previous one. The next call then starts another.
  [[nodiscard]] std::optional<Request> find_request(FeedStore& store);
  /// `reply` has no bytes if the peer has failed, or has nothing.
  void on_reply(FeedStore& store, const Request& request, Bytes reply);

 private:
  std::uint64_t day_number_ = 0;  // Of the current session.
  FeedPosition next_;             // Earlier holes have been tried in this pass.
  std::uint8_t peer_offset_ = 1;
  std::uint64_t resume_number_ = UINT64_MAX;  // The lowest end of the peers' chunks for this hole.
};

}  // namespace kestrel::feed
