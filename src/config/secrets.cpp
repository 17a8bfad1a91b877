#include "config/secrets.h"

#include <fmt/format.h>
#include <sodium.h>

#include <span>

#include "config/settings.h"
#include "config/toml_settings.h"
#include "core/password.h"

namespace kestrel {
namespace {

std::vector<SecretKey> list_keys(const SecretKey& current_key, const Deployment& deployment,
                                 std::optional<SecretKey> AlternateSecrets::* member) {
  std::vector keys{current_key};
  for (const AlternateSecrets* secrets : {&deployment.next_secrets, &deployment.previous_secrets}) {
    if (const std::optional<SecretKey>& key = secrets->*member) {
      keys.push_back(*key);
    }
  }
  return keys;
}

std::string format_key(const SecretKey& key) { return fmt::format("{:02x}", fmt::join(key, "")); }

std::string compute_hash(std::string_view text, std::span<const std::uint8_t> key) {
  SecretKey hash{};
  crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), key.data(), key.size());
  return format_key(hash);
}

}  // namespace

std::vector<SecretKey> list_cluster_keys(const Deployment& deployment) {
  return list_keys(deployment.cluster_key, deployment, &AlternateSecrets::cluster_key);
}

std::vector<SecretKey> list_password_keys(const Deployment& deployment) {
  return list_keys(deployment.cluster.password_key, deployment, &AlternateSecrets::password_key);
}

std::vector<std::string> list_admin_tokens(const Deployment& deployment) {
  std::vector tokens{deployment.admin_token, deployment.next_secrets.admin_token,
                     deployment.previous_secrets.admin_token};
  std::erase(tokens, "");
  return tokens;
}

std::vector<std::string> list_node_tokens(const Deployment& deployment) {
  std::vector<std::string> tokens;
  for (const SecretKey& key : list_cluster_keys(deployment)) {
    tokens.push_back(compute_hash("node token", key));
  }
  return tokens;
}

std::string compute_secrets_fingerprint(Deployment deployment) {
  return compute_hash(format_settings(bind_secret_settings(deployment)), {});
}

std::vector<std::string> list_password_key_fingerprints(const Deployment& deployment) {
  std::vector<std::string> fingerprints;
  for (const SecretKey& key : list_password_keys(deployment)) {
    fingerprints.push_back(compute_hash("password key fingerprint", key));
  }
  return fingerprints;
}

Result<> rotate_secret(Deployment& deployment, const std::string& name, RotationStep step) {
  const Settings settings = bind_secret_settings(deployment);
  const auto get_setting = [&](const std::string& key) -> const Setting& {
    return *std::ranges::find(settings, key, &Setting::key);
  };
  const Setting& current = get_setting(name);
  const Setting& next = get_setting("next." + name);
  const Setting& previous = get_setting("previous." + name);
  const bool has_next = next.get_value() != SettingValue{};
  const bool has_previous = previous.get_value() != SettingValue{};
  if (step != (has_next       ? RotationStep::kActivate
               : has_previous ? RotationStep::kRetire
                              : RotationStep::kAdd)) {
    return make_error("the next step for {} is `{}`", name,
                      has_next ? "activate" : (has_previous ? "retire" : "add"));
  }
  if (step == RotationStep::kAdd) {
    return next.set_value(format_key(generate_secret_key()));
  }
  if (step == RotationStep::kRetire) {
    return previous.set_value(std::string{});
  }
  if (name == "password_key") {
    deployment.identity_key = deployment.get_identity_key();
  }
  KESTREL_RETURN_IF_ERROR(previous.set_value(current.get_value()));
  KESTREL_RETURN_IF_ERROR(current.set_value(next.get_value()));
  return next.set_value(std::string{});
}

void reset_access_secrets(Deployment& deployment) {
  deployment.admin_token = format_key(generate_secret_key());
  deployment.cluster_key = generate_secret_key();
  for (AlternateSecrets* secrets : {&deployment.next_secrets, &deployment.previous_secrets}) {
    secrets->admin_token.clear();
    secrets->cluster_key.reset();
  }
}

}  // namespace kestrel
