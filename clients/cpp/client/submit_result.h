#pragma once

#include <cstdint>
#include <tl/expected.hpp>

namespace kestrel {

/// Why a request was refused locally. Nothing was sent and no order id was used.
enum class SubmitError : std::uint8_t {
  kNotReady,        // Retry after ClientListener::on_account_ready.
  kBackPressure,    // Unwritten output has reached max_output_bytes.
  kUnknownAccount,  // account_index is not below account_count.
  kUnknownOrder,    // The order to replace is neither open nor awaiting its reply.
  kInvalidOrderId,  // order_id is below the account's next id, or the ids are exhausted.
  kStopped,
};

template <typename Value = void>
using SubmitResult = tl::expected<Value, SubmitError>;

}  // namespace kestrel
