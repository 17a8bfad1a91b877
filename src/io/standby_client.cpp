#include "io/standby_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "config/secrets.h"
#include "config/whole_file.h"
#include "storage/crc32c.h"

namespace kestrel {
namespace {

StandbyProgress parse_progress(const nlohmann::json& body) {
  StandbyProgress progress{body.at("state"), body.at("error_message"), body.at("genesis_id"),
                           Sequence{body.at("synced_sequence").get<std::uint64_t>()}};
  progress.files = {body.at("engine_count"), body.at("password_key_fingerprints"),
                    body.at("secrets_fingerprint")};
  body.at("audit_file_sizes").get_to(progress.audit_file_sizes);
  progress.config_fingerprint = body.value("config_fingerprint", "");
  if (body.contains("lag_us")) {
    progress.lag = body.at("lag_us").get<std::int64_t>() * 1us;
  }
  if (body.contains("promoted_generation")) {
    progress.promotion = {body.at("promoted_generation"), body.at("promoted_genesis_id")};
  }
  return progress;
}

tl::unexpected<Error> make_outdated_file_error(std::string_view name, std::string_view difference) {
  return make_error("the standby's {} {}; copy the cluster's file there, and restart the standby",
                    name, difference);
}

}  // namespace

Result<> FileSummary::check_supports(const FileSummary& cluster_files) const {
  if (engine_count < cluster_files.engine_count) {
    return make_outdated_file_error(
        "cluster.toml",
        fmt::format("has {} engines, not {}", engine_count, cluster_files.engine_count));
  }
  if (std::ranges::count(password_key_fingerprints,
                         cluster_files.password_key_fingerprints.front()) == 0) {
    return make_outdated_file_error("secrets.toml", "lacks the password_key in use");
  }
  return {};
}

Result<> FileSummary::check_is_current(const FileSummary& cluster_files) const {
  KESTREL_RETURN_IF_ERROR(check_supports(cluster_files));
  if (secrets_fingerprint != cluster_files.secrets_fingerprint) {
    return make_outdated_file_error("secrets.toml", "has other secrets");
  }
  return {};
}

FileSummary summarize_files(const Deployment& deployment) {
  return {deployment.cluster.engine_count, list_password_key_fingerprints(deployment),
          compute_secrets_fingerprint(deployment)};
}

Result<std::string> compute_config_fingerprint(const Deployment& deployment) {
  return read_whole_file(deployment.config_path).map([](const std::string& text) {
    return fmt::format("{:08x}", compute_crc32c(std::as_bytes(std::span{text})));
  });
}

Result<> StandbyProgress::check_config(const Deployment& deployment) const {
  const auto fingerprint = compute_config_fingerprint(deployment);
  KESTREL_RETURN_IF_ERROR(fingerprint);
  if (!config_fingerprint.empty() && config_fingerprint != *fingerprint) {
    return make_outdated_file_error("cluster.toml",
                                    "differs from " + deployment.config_path.string());
  }
  return {};
}

Result<> StandbyProgress::check_genesis(const Genesis& genesis) const {
  if (promotion) {
    return make_error("the standby was promoted to generation {}", promotion->generation);
  }
  if (genesis_id != genesis.id) {
    return make_error("the standby has the genesis id {:016x}, not {:016x}", genesis_id,
                      genesis.id);
  }
  return {};
}

Result<> StandbyProgress::check_lag(Duration max_lag) const {
  if (lag && *lag <= max_lag) {
    return {};
  }
  return make_error("the standby {}{}{}",
                    lag ? fmt::format("is {} ms behind", *lag / 1ms) : "has not caught up",
                    error_message.empty() ? "" : ": ", error_message);
}

std::string format_standby_progress(const StandbyProgress& progress) {
  nlohmann::json body{{"state", progress.state},
                      {"error_message", progress.error_message},
                      {"genesis_id", progress.genesis_id},
                      {"synced_sequence", to_underlying(progress.synced_sequence)},
                      {"engine_count", progress.files.engine_count},
                      {"password_key_fingerprints", progress.files.password_key_fingerprints},
                      {"secrets_fingerprint", progress.files.secrets_fingerprint},
                      {"audit_file_sizes", progress.audit_file_sizes},
                      {"config_fingerprint", progress.config_fingerprint}};
  if (progress.lag) {
    body["lag_us"] = *progress.lag / 1us;
  }
  if (progress.promotion) {
    body["promoted_generation"] = progress.promotion->generation;
    body["promoted_genesis_id"] = progress.promotion->genesis_id;
  }
  return body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

StandbyClient::StandbyClient(const Deployment& deployment, Duration timeout)
    : url_{fmt::format("http://{}:{}", deployment.standby.address, deployment.standby.port)},
      client_{url_, list_node_tokens(deployment).front(), timeout} {}

Result<StandbyProgress> StandbyClient::fetch_progress(bool is_awaited) {
  const auto body = client_.send_request(
      {"GET", is_awaited ? fmt::format("{}?{}=1", kStandbyProgressPath, kAwaitedParameter)
                         : kStandbyProgressPath});
  if (!body) {
    return make_error("cannot reach the standby at {}: {}", url_, body.error().message);
  }
  try {
    return parse_progress(nlohmann::json::parse(*body));
  } catch (const nlohmann::json::exception& error) {
    return make_error("{} returned an invalid standby progress: {}", url_, error.what());
  }
}

}  // namespace kestrel
