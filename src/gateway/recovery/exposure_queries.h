#pragma once

#include "gateway/account/account_table.h"

namespace kestrel::gateway {

/// Answers an admin node's kExposureRequest. Ignores a malformed one.
void answer_exposure_request(const Datagram& datagram, const AccountTable& accounts,
                             const GapTracker& stream, Transport& transport);

}  // namespace kestrel::gateway
