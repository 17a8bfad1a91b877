#pragma once

#include <span>

#include "core/ids.h"
#include "fix/database.h"
#include "fix/logon.h"

namespace kestrel::fix {

/// A username names one login only within a generation: a restore can remove the login, and another
/// firm can then get that username, and even the same account ids. So a logon in another
/// `generation` keeps the stored rows only if it has the password of the previous one. Otherwise
/// this deletes all but the sequence numbers, and queues a News. Call it at each gateway login.
void claim_stored_login(Database& database, const LogonCredentials& credentials, int generation,
                        std::span<const AccountId> account_ids);

}  // namespace kestrel::fix
