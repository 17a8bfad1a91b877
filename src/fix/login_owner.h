#pragma once

#include <span>

#include "core/ids.h"
#include "fix/database.h"
#include "fix/logon.h"

namespace kestrel::fix {

/// A username names one login only within a generation: a restore can remove the login, and another
/// firm can then get that username. If a logon has another `generation`, another password and none
/// of the stored accounts, this deletes all but the sequence numbers, and queues a News. Call it at
/// each gateway login.
void claim_stored_login(Database& database, const LogonCredentials& credentials, int generation,
                        std::span<const AccountId> account_ids);

}  // namespace kestrel::fix
