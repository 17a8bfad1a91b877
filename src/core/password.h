#pragma once

#include "core/cluster_config.h"
#include "core/reference_data.h"

namespace kestrel {

/// Returns the keyed BLAKE2b hash of both texts, ignoring case as SoupBinTCP requires. A fast hash
/// suffices because passwords are generated, never chosen.
[[nodiscard]] PasswordHash hash_password(const SecretKey& key, Username username,
                                         Password password);

/// Compares in constant time. Does not check `credential.is_enabled`.
[[nodiscard]] bool verify_password(const SecretKey& key, const Credential& credential,
                                   Password password);

/// Maps uniformly distributed bytes to a password.
[[nodiscard]] Password make_password(const SecretKey& random_bytes);

// These read the kernel's random source, so state machines must not call them.
[[nodiscard]] Password generate_password();
[[nodiscard]] SecretKey generate_secret_key();

}  // namespace kestrel
