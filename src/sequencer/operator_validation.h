#pragma once

#include "sequencer/exchange_state.h"

// An admin node checks an operator's token and role. The sequencer checks what can change before
// the request commits: a revocation, and the firm of the request's subject.

namespace kestrel {

/// Returns null if the token of `request` is revoked or replaced.
[[nodiscard]] const Operator* find_requester(const AdminRequest& request,
                                             const ExchangeState& state);

/// Returns kOk if `requester` may send `request`. A subject of another firm gets the status of one
/// that does not exist.
[[nodiscard]] RequestStatus check_firm_scope(const Operator& requester, const AdminRequest& request,
                                             const ExchangeState& state);

/// Records in a completed kill or suspension whether the firm's own operators may end it.
void record_blocking_party(StreamEvent& event, const Operator& requester,
                           const ExchangeState& state);

[[nodiscard]] RequestStatus complete_operator_change(StreamEvent& event,
                                                     const AdminRequest& request,
                                                     const ExchangeState& state);

}  // namespace kestrel
