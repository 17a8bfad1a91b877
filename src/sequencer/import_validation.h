#pragma once

#include <optional>
#include <tl/expected.hpp>

#include "sequencer/exchange_state.h"

// An import's batch depends only on its file, so that a retry is a duplicate. Each request states a
// result, and the sequencer decides whether that is a creation, a change or nothing:
//
//   kFirmChanged        The firm exists, and with kSetLimit has that limit.
//   kAccountCreated     The account has the balance. If it is new, it is in the named firm.
//   kFirmAssigned       The account is in the firm. Linked accounts do not follow.
//   kCredentialChanged  The login exists. If it is not new, it keeps the kept fields.
//   kExposureModeSet, kLimitsChanged, kEngineSetChanged and kAccountBound are as in a single
//   request.

namespace kestrel {

struct ImportStep {
  StreamEvent event;
  bool is_change = true;  // Otherwise `event` repeats the current state.
  bool is_creation = false;
};

/// As validate_admin_request. It leaves out what only the whole import decides, which DryRun
/// checks: firms' limits, and that a login has one firm.
[[nodiscard]] tl::expected<ImportStep, RequestStatus> plan_import_step(const AdminRequest& request,
                                                                       const ExchangeState& state);

}  // namespace kestrel
