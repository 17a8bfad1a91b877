#pragma once

#include <array>
#include <cstdint>

#include "core/time.h"

namespace kestrel::replication {

/// The stops of a whole group must name no Witness, or its next start would need that replica. So
/// a peer counts as down only after this long a silence, which exceeds the spread of one command.
inline constexpr Duration kPeerDownTime = 1s;
/// The same for a peer that has announced its stop, as when an operator stops each host in turn.
inline constexpr Duration kStoppedPeerDownTime = 5min;

/// The only running peer at a voter's clean stop. No later process of the stopped replica votes
/// before that peer has answered it. So if the peer's process has since counted just one more, the
/// stored state is the newest that has voted, and no old copy.
struct Witness {
  std::uint64_t log_id = 0;         // That of DurableState::Record at the stop.
  std::uint64_t nonce = 0;          // Of the witness's process.
  std::uint16_t process_count = 0;  // Its Status::process_count for the process that stopped.
  std::uint8_t replica_index = 0;
  std::array<std::uint8_t, 5> padding{};
};

/// Counts the processes of one peer. A delayed message can only make the count too high.
class ProcessCounter {
 public:
  void observe_nonce(std::uint64_t nonce) {
    if (nonce != 0 && nonce != nonce_) {
      nonce_ = nonce;
      ++count_;
    }
  }

  /// Returns the value for Status::process_count.
  [[nodiscard]] std::uint16_t get_count() const { return count_ <= UINT16_MAX ? count_ : 0; }

 private:
  std::uint64_t nonce_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace kestrel::replication
