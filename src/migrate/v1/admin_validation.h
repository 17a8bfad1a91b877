#pragma once

#include <tl/expected.hpp>

#include "migrate/v1/exchange_state.h"
#include "migrate/v1/sequencer_messages.h"

namespace kestrel::v1 {

/// Returns the complete event that `request` asks for, or why `state` does not allow it.
[[nodiscard]] tl::expected<StreamEvent, RequestStatus> validate_admin_request(
    const AdminRequest& request, const ExchangeState& state, std::size_t engine_count);

struct BatchRefusal {
  RequestStatus status{};
  std::uint32_t index = 0;
};

/// Returns the first request of `batch` that would be refused after those before it had applied.
[[nodiscard]] std::optional<BatchRefusal> validate_admin_batch(std::span<const AdminRequest> batch,
                                                               const ExchangeState& state,
                                                               std::size_t engine_count);

}  // namespace kestrel::v1
