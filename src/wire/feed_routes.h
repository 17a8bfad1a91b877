#pragma once

// The HTTP routes of an engine replica's feed. All need the admin token. Those that describe the
// present answer 409 while the replica does not serve.

namespace kestrel {

inline constexpr const char* kFeedStatusPath = "/internal/v1/feed/status";
inline constexpr const char* kFeedPricesPath = "/internal/v1/feed/prices";
inline constexpr const char* kFeedDepthPath = "/internal/v1/feed/depth";  // ?symbol&levels
inline constexpr const char* kFeedChunkPath = "/internal/v1/feed/chunk";  // ?day&message

}  // namespace kestrel
