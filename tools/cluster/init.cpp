#include "cluster/init.h"

#include <fmt/format.h>

#include "cluster/host_interrupts.h"
#include "cluster/initial_data.h"
#include "cluster/layout.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/password_key_record.h"
#include "core/cpu_affinity.h"
#include "core/directory.h"
#include "core/password.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

/// Keys and passwords cannot be regenerated, and old journals would not match a new genesis.
Result<> prepare_directory(const Deployment& deployment) {
  const fs::path directory = deployment.get_directory();
  std::error_code error;
  for (const fs::path& path :
       {deployment.config_path, deployment.secrets_path, deployment.genesis_path,
        fs::path{kCredentialsFileName}, fs::path{"data"}}) {
    if (fs::exists(directory / path, error)) {
      return make_error("{} already exists; choose a directory that holds no cluster",
                        (directory / path).string());
    }
  }
  return create_durable_directories(directory);
}

}  // namespace

Result<Deployment> init_cluster(const fs::path& directory, const ClusterOptions& options) {
  const auto profile = resolve_profile(options);
  KESTREL_RETURN_IF_ERROR(profile);
  auto deployment = plan_layout(*profile, options, sort_cpus_by_interrupts(get_thread_affinity()));
  KESTREL_RETURN_IF_ERROR(deployment);
  deployment->config_path = fs::absolute(directory / kConfigFileName);
  deployment->cluster_key = generate_secret_key();
  deployment->cluster.password_key = generate_secret_key();
  deployment->admin_token = fmt::format("{:02x}", fmt::join(generate_secret_key(), ""));
  auto data = build_initial_data(*profile, options, deployment->cluster.password_key);
  KESTREL_RETURN_IF_ERROR(data);
  data->genesis.rule_version =
      std::min(get_newest_rule_version(), RuleVersion{deployment->max_rule_version});

  KESTREL_RETURN_IF_ERROR(prepare_directory(*deployment));
  KESTREL_RETURN_IF_ERROR(write_genesis(directory / deployment->genesis_path, data->genesis));
  KESTREL_RETURN_IF_ERROR(write_credentials(directory / kCredentialsFileName, data->credentials));
  KESTREL_RETURN_IF_ERROR(record_password_key(*deployment));
  // The config file comes last: where it exists, the other files are complete.
  KESTREL_RETURN_IF_ERROR(write_deployment(*deployment));
  return load_deployment(deployment->config_path);
}

}  // namespace kestrel
