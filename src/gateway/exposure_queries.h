#pragma once

#include "gateway/gateway_context.h"

namespace kestrel::gateway {

/// Answers an admin node's kExposureRequest. Ignores a malformed one.
void answer_exposure_request(const GatewayContext& context, const Datagram& datagram);

}  // namespace kestrel::gateway
