#include "admin/audit_mirror.h"

#include <condition_variable>

#include "admin/arguments.h"
#include "io/http_server.h"
#include "io/node_client.h"

namespace kestrel::admin {
namespace {

constexpr const char* kSizesPath = "/internal/v1/audit-sizes";
constexpr const char* kLinesPath = "/internal/v1/audit-lines";
constexpr Duration kCopyInterval = 250ms;
constexpr Duration kPeerTimeout = 1s;

std::string format_lines_target(const std::string& file_name, std::uint64_t offset) {
  return fmt::format("{}?file={}&offset={}", kLinesPath, file_name, offset);
}

Result<AuditStore::FileSizes> fetch_file_sizes(const Deployment& deployment,
                                               const NodeConfig& peer) {
  const auto body = send_node_request(deployment, peer, {"GET", kSizesPath, kPeerTimeout});
  KESTREL_RETURN_IF_ERROR(body);
  const Json sizes = Json::parse(*body, nullptr, false);
  if (!sizes.is_object() || !std::ranges::all_of(sizes, &Json::is_number_unsigned)) {
    return make_error("{} sent invalid audit file sizes", format_node_name(peer.id));
  }
  return sizes.get<AuditStore::FileSizes>();
}

}  // namespace

void AuditMirror::add_routes(httplib::Server& router) {
  const std::string& token = cluster_.get_initial_deployment().admin_token;
  router.Get(kSizesPath, [&](const httplib::Request& request, httplib::Response& response) {
    if (authorize_request(request, token, response)) {
      set_json_response(response, 200, store_.get_file_sizes());
    }
  });
  router.Get(kLinesPath, [&](const httplib::Request& request, httplib::Response& response) {
    if (!authorize_request(request, token, response)) {
      return;
    }
    const auto offset = parse_unsigned(request.get_param_value("offset"));
    if (const auto lines = store_.read_lines(request.get_param_value("file"), offset.value_or(0))) {
      response.set_content(*lines, "application/jsonl");
    } else {
      set_error_response(response, 404, lines.error().message);
    }
  });
  router.Post(kLinesPath, [&](const httplib::Request& request, httplib::Response& response) {
    if (!authorize_request(request, token, response)) {
      return;
    }
    const auto offset = parse_unsigned(request.get_param_value("offset"));
    const auto result =
        store_.copy_lines(request.get_param_value("file"), offset.value_or(0), request.body);
    if (!result) {
      set_error_response(response, 503, result.error().message);
    }
  });
}

std::vector<std::string> AuditMirror::copy_from_peers() {
  const auto deployment = cluster_.load_current_deployment();
  std::vector<std::string> failed_names;
  for (const NodeConfig& node : deployment->nodes) {
    if (is_peer(node) && !copy_from_peer(*deployment, node)) {
      failed_names.push_back(format_node_name(node.id));
    }
  }
  return failed_names;
}

Result<> AuditMirror::replicate_own_records() {
  const auto deployment = cluster_.load_current_deployment();
  Result<> result;
  for (const NodeConfig& node : deployment->nodes) {
    if (!is_peer(node)) {
      continue;
    }
    result = copy_to_peer(*deployment, node);
    if (result) {
      break;
    }
  }
  return result;
}

void AuditMirror::run_until_stopped(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock{mutex};
  std::condition_variable_any condition;
  do {
    copy_from_peers();
  } while (!condition.wait_for(lock, stop_token, kCopyInterval,
                               [&] { return stop_token.stop_requested(); }));
}

Result<> AuditMirror::copy_from_peer(const Deployment& deployment, const NodeConfig& peer) {
  const auto peer_sizes = fetch_file_sizes(deployment, peer);
  KESTREL_RETURN_IF_ERROR(peer_sizes);
  AuditStore::FileSizes sizes = store_.get_file_sizes();
  for (const auto& [file_name, peer_size] : *peer_sizes) {
    for (std::uint64_t offset = sizes[file_name]; offset < peer_size;) {
      const auto lines = send_node_request(
          deployment, peer, {"GET", format_lines_target(file_name, offset), kPeerTimeout});
      KESTREL_RETURN_IF_ERROR(lines);
      KESTREL_RETURN_IF_ERROR(store_.copy_lines(file_name, offset, *lines));
      offset += lines->size();
    }
  }
  return {};
}

// The peer ignores lines whose offset a concurrent copy has passed, so only its size confirms them.
Result<> AuditMirror::copy_to_peer(const Deployment& deployment, const NodeConfig& peer) {
  const std::string& file_name = store_.get_own_file_name();
  const std::uint64_t size = store_.get_file_sizes()[file_name];
  while (true) {
    auto peer_sizes = fetch_file_sizes(deployment, peer);
    KESTREL_RETURN_IF_ERROR(peer_sizes);
    const std::uint64_t offset = (*peer_sizes)[file_name];
    if (offset >= size) {
      return {};
    }
    const auto lines = store_.read_lines(file_name, offset);
    KESTREL_RETURN_IF_ERROR(lines);
    const std::string target = format_lines_target(file_name, offset);
    KESTREL_RETURN_IF_ERROR(send_node_request(
        deployment, peer, {"POST", target, kPeerTimeout, *lines, "application/jsonl"}));
  }
}

}  // namespace kestrel::admin
