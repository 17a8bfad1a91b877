#pragma once

#include <span>

#include "fix/database.h"
#include "fix/logon.h"
#include "wire/numbered_login.h"

namespace kestrel::fix {

/// A username names one login only within a generation: a restore can remove the login, and another
/// firm can then get that username. If the stored rows are of another login, this deletes all but
/// the sequence numbers, and queues a News. Call it at each gateway login, with at least one grant.
void claim_stored_login(Database& database, const LogonCredentials& credentials,
                        std::span<const soup::Grant> grants);

}  // namespace kestrel::fix
