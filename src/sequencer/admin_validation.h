#pragma once

#include <tl/expected.hpp>

#include "sequencer/exchange_state.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// Returns the complete event that `request` asks for, or why `state` does not allow it.
[[nodiscard]] tl::expected<StreamEvent, RequestStatus> validate_admin_request(
    const AdminRequest& request, const ExchangeState& state, std::size_t engine_count);

}  // namespace kestrel
