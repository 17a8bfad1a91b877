#pragma once

#include "stream/reference_data.h"

// A restored password or token may have been revoked after the backup, which nothing can reveal. So
// those of the genesis are unusable until an administrator ends the restore's market halt. One that
// has replaced them works at once.

namespace kestrel {

[[nodiscard]] bool is_password_held(const Credential& credential, const ReferenceData& data,
                                    const Genesis& genesis);
[[nodiscard]] bool is_token_held(const TokenHash& token_hash, const ReferenceData& data,
                                 const Genesis& genesis);

}  // namespace kestrel
