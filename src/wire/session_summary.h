#pragma once

#include <cstdint>

#include "core/flag.h"
#include "core/padded_text.h"

namespace kestrel {

/// A gateway answers GET of it with a SessionSummary for each of its sessions.
inline constexpr const char* kSessionsPath = "/internal/v1/sessions";

struct SessionSummary {
  Username username{};
  PaddedText<10> name{};
  std::uint32_t peer_address = 0;  // Of its connection; 0 for a ring.
  std::uint16_t account_count = 0;
  Flag is_connected = false;  // Otherwise it waits for a resume.
  std::uint8_t padding = 0;
};

}  // namespace kestrel
