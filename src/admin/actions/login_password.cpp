#include "admin/actions/login_password.h"

#include <sodium.h>

#include "config/secrets.h"
#include "core/password.h"

namespace kestrel::admin {

std::vector<SecretKey> list_accepted_keys(const Call& call) {
  return list_password_keys(call.get_cluster().get_initial_deployment());
}

Password derive_password(const Call& call, const SecretKey& key, const Username& username,
                         bool is_of_earlier_release) {
  const Deployment& deployment = call.get_cluster().get_initial_deployment();
  const std::string token = is_of_earlier_release ? deployment.admin_token : "";
  const std::string input = fmt::format("password {} {} {}", token, trim_text(username),
                                        call.get_value<std::string>("request_id"));
  SecretKey hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(input.data()),
                     input.size(), key.data(), key.size());
  return make_password(hash);
}

}  // namespace kestrel::admin
