#pragma once

#include <cstdint>
#include <tl/expected.hpp>

namespace kestrel {

/// Why a request was refused locally. Nothing was sent and no order id was used.
enum class SubmitError : std::uint8_t {
  kNotReady,        // Retry after ClientListener::on_account_ready.
  kBackPressure,    // Output has reached max_output_bytes or max_output_delay.
  kUnknownAccount,  // account_index is not below account_count.
  kUnknownOrder,    // The order to replace or modify is neither open nor unanswered.
  kInvalidOrderId,  // order_id is below the account's next id, or the ids are exhausted.
  kStopped,
  kInvalidSide,  // A Modify's side is undefined, or turns a buy into a sell or a sell into a buy.
};

template <typename Value = void>
using SubmitResult = tl::expected<Value, SubmitError>;

}  // namespace kestrel
