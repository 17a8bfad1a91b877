#include "config/password_key_record.h"

#include <fmt/format.h>

#include "config/secrets.h"
#include "config/whole_file.h"
#include "core/password.h"

namespace kestrel {
namespace {

std::filesystem::path get_record_path(const Deployment& deployment) {
  return deployment.get_directory() / "password_key.fingerprint";
}

/// No login has an empty username, so this is no login's password hash.
std::string format_fingerprint(const SecretKey& password_key) {
  const PasswordHash hash = hash_password(password_key, {}, {});
  return fmt::format("{:02x}\n", fmt::join(hash, ""));
}

}  // namespace

Result<> check_password_key(const Deployment& deployment) {
  if (std::error_code error; !std::filesystem::exists(get_record_path(deployment), error)) {
    return {};
  }
  const auto fingerprint = read_whole_file(get_record_path(deployment));
  KESTREL_RETURN_IF_ERROR(fingerprint);
  if (std::ranges::count(list_password_keys(deployment), *fingerprint, format_fingerprint) == 0) {
    return make_error(
        "password_key in {} is not the key of the stored passwords, so no login would work. "
        "Restore it, and use `cluster rotate-secret`; or delete {} on each host and reset every "
        "password and token",
        deployment.secrets_path.native(), get_record_path(deployment).native());
  }
  return {};
}

bool is_password_key_recorded(const Deployment& deployment) {
  return read_whole_file(get_record_path(deployment)).value_or("") ==
         format_fingerprint(deployment.cluster.password_key);
}

Result<> record_password_key(const Deployment& deployment) {
  return replace_whole_file(get_record_path(deployment),
                            format_fingerprint(deployment.cluster.password_key), kPublicFileMode);
}

}  // namespace kestrel
