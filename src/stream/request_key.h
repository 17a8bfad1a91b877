#pragma once

#include <cstdint>
#include <string_view>

#include "core/ids.h"

namespace kestrel {

/// The key under which the sequencer stores an outcome. The fields are as in CompletedRequest.
struct RequestIdHash {
  RequestId request_id{};
  std::uint64_t request_id_high = 0;
};

/// `firm_name` is empty for the venue. The ids of a firm's operators have their own namespace, so
/// that a conflict reveals no other firm's id.
[[nodiscard]] RequestIdHash hash_request_id(std::string_view request_id,
                                            std::string_view firm_name);

}  // namespace kestrel
