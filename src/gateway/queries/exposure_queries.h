#pragma once

#include "gateway/account/account_table.h"

namespace kestrel::gateway {

/// Answers a kExposureRequest. Ignores a malformed one.
void answer_exposure_request(const Datagram& datagram, const AccountTable& accounts,
                             std::span<const EngineLink> engines, const GapTracker& stream,
                             bool has_all_groups, Transport& transport);

}  // namespace kestrel::gateway
