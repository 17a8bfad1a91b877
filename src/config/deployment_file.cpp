#include "config/deployment_file.h"

#include "config/secrets.h"
#include "config/settings.h"
#include "config/toml_settings.h"
#include "config/validation.h"
#include "config/whole_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kConfigVersion = 2;
constexpr std::int64_t kSecretsVersion = 1;

void visit_paths(Deployment& deployment, const std::function<void(fs::path&)>& visit) {
  visit(deployment.genesis_path);
  visit(deployment.secrets_path);
  visit(deployment.record.archive_directory);
  for (fs::path* path : {&deployment.tls_certificate_path, &deployment.tls_key_path}) {
    if (!path->empty()) {
      visit(*path);
    }
  }
  for (NodeConfig& node : deployment.nodes) {
    visit(node.data_directory);
    if (!node.marker_path.empty()) {
      visit(node.marker_path);
    }
  }
}

/// Reads the tables "[[key]]" into `elements` and removes them from `root`.
template <typename Element>
Result<> extract_tables(toml::table& root, std::string_view key, std::vector<Element>& elements,
                        Settings (*bind_element)(Element&),
                        std::initializer_list<std::string_view> required_keys) {
  if (!root[key].is_array_of_tables()) {
    return make_error("{}: expected one or more [[{}]] tables", *root.source().path, key);
  }
  for (const toml::node& table : *root[key].as_array()) {
    KESTREL_RETURN_IF_ERROR(
        read_settings(*table.as_table(), bind_element(elements.emplace_back()), required_keys));
  }
  root.erase(key);
  return {};
}

Result<> read_config(Deployment& deployment) {
  auto file = load_versioned_table(deployment.config_path, kConfigVersion);
  KESTREL_RETURN_IF_ERROR(file);
  toml::table& root = file->table;
  KESTREL_RETURN_IF_ERROR(
      extract_tables(root, "hosts", deployment.hosts, bind_host_settings, {"name", "address"}));
  KESTREL_RETURN_IF_ERROR(extract_tables(root, "nodes", deployment.nodes, bind_node_settings,
                                         {"name", "host", "udp_port", "http_port"}));
  Durability& durability = deployment.cluster.replication.durability;
  durability = deployment.get_default_durability();
  KESTREL_RETURN_IF_ERROR(read_settings(root, bind_cluster_settings(deployment),
                                        {"genesis_path", "secrets_path", "shared_memory_prefix"}));
  // Version 1 wrote "replicated" into every file, so there that value is not an operator's choice.
  if (file->version == 1 && durability == Durability::kReplicated) {
    durability = deployment.get_default_durability();
  }
  return {};
}

void fill_derived_values(Deployment& deployment) {
  deployment.cluster.engine_count = deployment.count_nodes(Role::kEngine) / kReplicaCount;
  deployment.cluster.gateway_count = deployment.count_nodes(Role::kGateway);
  deployment.cluster.account_service_count = deployment.count_nodes(Role::kAccountService);
  for (NodeConfig& node : deployment.nodes) {
    const std::string name = format_node_name(node.id);
    if (node.data_directory.empty()) {
      node.data_directory = "data/" + name;
    }
    const bool has_disk = is_replicated(node.id.role) || node.id.role == Role::kAccountService;
    if (node.marker_path.empty() && has_disk) {
      node.marker_path = fs::path{kSharedMemoryDirectory} /
                         fmt::format("{}-{}.marker", deployment.shared_memory_prefix, name);
    }
  }
}

std::string format_config(Deployment& deployment) {
  std::string text =
      format_version_line(kConfigVersion) + format_settings(bind_cluster_settings(deployment));
  for (HostConfig& host : deployment.hosts) {
    text += "\n[[hosts]]\n" + format_settings(bind_host_settings(host));
  }
  for (NodeConfig& node : deployment.nodes) {
    Settings settings = bind_node_settings(node);
    if (node.id.role != Role::kGateway) {
      std::erase_if(settings, [](const Setting& setting) { return setting.key == "client_port"; });
    }
    if (node.tls_port == 0) {
      std::erase_if(settings, [](const Setting& setting) { return setting.key == "tls_port"; });
    }
    if (node.feed_port == 0) {
      std::erase_if(settings, [](const Setting& setting) { return setting.key == "feed_port"; });
    }
    text += "\n[[nodes]]\n" + format_settings(settings);
  }
  return text;
}

}  // namespace

fs::path resolve_config_path(const fs::path& path) {
  std::error_code ignored_error;  // Reading the file reports the cause.
  return fs::absolute(fs::is_directory(path, ignored_error) ? path / kConfigFileName : path,
                      ignored_error);
}

Result<Deployment> load_unresolved_layout(const fs::path& path) {
  Deployment deployment;
  deployment.config_path = resolve_config_path(path);
  KESTREL_RETURN_IF_ERROR(read_config(deployment));
  fill_derived_values(deployment);
  return deployment;
}

Result<Deployment> load_layout(const fs::path& path) {
  auto deployment = load_unresolved_layout(path);
  KESTREL_RETURN_IF_ERROR(deployment);
  visit_paths(*deployment, [&](fs::path& entry) { entry = deployment->get_directory() / entry; });
  if (const auto result = validate_deployment(*deployment); !result) {
    return make_error("{}: {}", deployment->config_path.string(), result.error().message);
  }
  return deployment;
}

Result<> read_secrets(Deployment& deployment) {
  const fs::path& path = deployment.secrets_path;
  const auto file = load_versioned_table(path, kSecretsVersion);
  KESTREL_RETURN_IF_ERROR(file);
  if ((fs::status(path).permissions() & fs::perms::others_all) != fs::perms::none) {
    return make_error("{} is accessible to all users; restrict it with chmod 600", path.string());
  }
  KESTREL_RETURN_IF_ERROR(read_settings(file->table, bind_secret_settings(deployment),
                                        {"cluster_key", "password_key", "admin_token"}));
  constexpr std::size_t kMinTokenLength = 16;
  const auto is_short = [](const std::string& token) { return token.size() < kMinTokenLength; };
  if (deployment.admin_token.empty() ||
      std::ranges::any_of(list_admin_tokens(deployment), is_short)) {
    return make_error("{}: admin_token must have at least {} characters", path.string(),
                      kMinTokenLength);
  }
  const std::vector<SecretKey> password_keys = list_password_keys(deployment);
  deployment.cluster.alternate_password_keys.assign(password_keys.begin() + 1, password_keys.end());
  return {};
}

Result<Deployment> load_deployment(const fs::path& path) {
  auto deployment = load_layout(path);
  KESTREL_RETURN_IF_ERROR(deployment);
  KESTREL_RETURN_IF_ERROR(read_secrets(*deployment));
  return deployment;
}

Result<SecretKey> load_identity_key(const fs::path& secrets_path) {
  const auto file = load_versioned_table(secrets_path, kSecretsVersion);
  KESTREL_RETURN_IF_ERROR(file);
  Deployment deployment;
  KESTREL_RETURN_IF_ERROR(
      read_settings(file->table, bind_secret_settings(deployment), {"password_key"}));
  return deployment.get_identity_key();
}

Result<> write_secrets(Deployment deployment) {
  const auto secrets =
      format_version_line(kSecretsVersion) + format_settings(bind_secret_settings(deployment));
  return replace_whole_file(deployment.get_directory() / deployment.secrets_path, secrets,
                            kPrivateFileMode);
}

Result<> write_deployment(Deployment deployment) {
  fill_derived_values(deployment);
  KESTREL_RETURN_IF_ERROR(validate_deployment(deployment));
  KESTREL_RETURN_IF_ERROR(write_secrets(deployment));
  return write_config(std::move(deployment));
}

Result<> write_config(Deployment deployment) {
  fill_derived_values(deployment);
  KESTREL_RETURN_IF_ERROR(validate_deployment(deployment));
  return replace_whole_file(deployment.config_path, format_config(deployment), kPublicFileMode);
}

}  // namespace kestrel
