#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "core/reference_data.h"
#include "core/result.h"

namespace kestrel {

/// In the cluster directory. Columns: username, password, account_ids (separated by spaces).
inline constexpr const char* kCredentialsFileName = "credentials.csv";

/// A login with its clear password. Only clients read these; nodes have the hash.
struct ClientCredential {
  Username username{};
  Password password{};
  std::vector<AccountId> account_ids;  // Indexed by UserRefIdx.

  /// Among generated usernames, only those of broker logins start with 'B'.
  [[nodiscard]] bool is_broker() const { return username[0] == 'B'; }

  bool operator==(const ClientCredential&) const = default;
};

[[nodiscard]] Result<std::vector<ClientCredential>> load_credentials(
    const std::filesystem::path& path);

/// Replaces the file atomically, with mode 0600.
[[nodiscard]] Result<> write_credentials(const std::filesystem::path& path,
                                         std::span<const ClientCredential> credentials);

}  // namespace kestrel
