#pragma once

#include "core/money.h"

namespace kestrel {

/// A Modify with this quantity and the order's side is a rename: it changes nothing, but is logged
/// with its label and answered with Modified. The engine's answer is kIgnored in every release.
inline constexpr Quantity kRenameQuantity = 0xFFFF'FFFE;

}  // namespace kestrel
