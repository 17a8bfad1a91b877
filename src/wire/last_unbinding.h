#pragma once

#include "wire/stream_event.h"

namespace kestrel {

/// The body of the kAccountBound that removes index 0 of a deleted login. Without an account, only
/// this shows whose the login was.
struct LastUnbinding {
  AccountBinding binding;
  FirmId firm_id = kDefaultFirm;  // Always the default before RuleVersion::kRelease041.
  std::uint16_t padding = 0;
};

}  // namespace kestrel
