#pragma once

#include <cstdint>

#include "core/node.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// The payload is an OutcomeSearch and up to kMaxOutcomeSearchCount RequestIdentity values. A
/// sequencer replica of release 0.4.0 ignores it, so send it only under rule version 4.
inline constexpr MessageKind kOutcomeSearchKind{240};
inline constexpr MessageKind kOutcomeSearchReplyKind{241};  // The payload is an OutcomeSearchReply.

inline constexpr std::size_t kMaxOutcomeSearchCount = 32;

struct RequestIdentity {
  RequestId request_id{};
  std::uint64_t request_id_high = 0;
  std::uint64_t request_hash = 0;
};

/// Asks for the first of the requests that has applied, or is a pending withdrawal.
struct OutcomeSearch {
  std::uint64_t tag = 0;  // Echoed.
};

struct OutcomeSearchReply {
  std::uint64_t tag = 0;
  Sequence last_sequence{};  // Of the replica's state.
  std::uint64_t index = 0;   // The count of the requests, if none was found.
};

}  // namespace kestrel
