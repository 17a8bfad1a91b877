#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command.h"
#include "cli/command_line.h"
#include "client/client_socket.h"
#include "fix/adapter.h"
#include "fix/main/system_runtime.h"
#include "fix/record/drop_copy_server.h"
#include "fix/record/state_rebuild.h"
#include "io/http_client.h"
#include "io/http_server.h"
#include "io/json_logging.h"
#include "io/node_routes.h"
#include "io/tcp_server.h"
#include "io/tls_transport.h"

namespace kestrel::fix {
namespace {

constexpr std::size_t kMaxConnectionCount = 8192;
constexpr std::size_t kMaxDropCopyCount = 400;        // Each has a thread, and runs in every round.
constexpr std::size_t kReservedDescriptorCount = 64;  // A connection needs two of the others.

struct Options {
  std::vector<std::string> gateways;
  std::vector<std::string> admin_urls;
  bool is_drop_copy = false;
  bool is_rebuild = false;
  std::optional<std::uint32_t> first_day;
  std::string client_transport = "tcp";
  std::string state_directory;
  std::string address = "127.0.0.1";
  std::uint16_t port = 9878;
  std::uint16_t http_port = 0;
  std::string tls_certificate_path;
  std::string tls_key_path;
  std::string name = "fix";
  std::string currency = "USD";
  bool reports_security_status = false;
  /// Cuts an order's median round trip from 1.8 to 1.0 ms, but raises p99 and gains no throughput.
  /// Off because a power loss can then repeat reports. Turn it on only in test environments. See
  /// journal/fix-adapter.md.
  bool is_fsync_disabled = false;
};

std::atomic<bool> is_stop_requested{false};

/// Delivers several batches, which then share one commit. Returns whether no input is left.
bool deliver_client_events(TcpServer& server, ConnectionHandler& handler, LoopClock& clock) {
  constexpr int kMaxBatchCount = 16;
  BatchStatus status = BatchStatus::kEmpty;
  for (int count = 0; count < kMaxBatchCount; ++count) {
    status = server.deliver_events(handler, clock);
    if (status == BatchStatus::kEmpty ||
        (status == BatchStatus::kPartial && !server.has_pending_connections())) {
      break;
    }
  }
  return status != BatchStatus::kFull;
}

/// `Handler` is Adapter or DropCopyServer. `arguments` are the last of its constructor.
template <typename Handler>
Result<> serve_clients(AdapterContext& context, const SystemRuntime& runtime, TcpServer& server,
                       TlsTransport* tls, const auto&... arguments) {
  Handler adapter{context, tls == nullptr ? static_cast<ConnectionTransport&>(server) : *tls,
                  arguments...};
  ConnectionHandler& handler = tls == nullptr ? static_cast<ConnectionHandler&>(adapter) : *tls;
  if (tls != nullptr) {
    tls->set_handler(adapter);
  }
  LoopClock clock;
  context.metrics.set_state("ready", true);
  spdlog::info("listening on {}", format_socket_address(server.get_address()));
  bool is_stopping = false;
  // No other process may follow, so this one pursues the pending cancels before it exits.
  while (!is_stopping || adapter.has_connections()) {
    std::array<pollfd, 2> entries{
        {{server.get_descriptor(), POLLIN}, {runtime.get_descriptor(), POLLIN}}};
    const Duration timeout = adapter.has_pending_work() ? 0ms : Adapter::kTimerInterval;
    ::poll(entries.data(), entries.size(), timeout / 1ms);  // A failure is an early return.
    adapter.start_round();
    if (deliver_client_events(server, handler, clock)) {
      adapter.on_input_drained();
    }
    if (is_stopping) {
      adapter.close_connections("the adapter is stopping");
    }
    KESTREL_RETURN_IF_ERROR(adapter.finish_round());
    if (!is_stopping && is_stop_requested) {
      spdlog::info("stopping when no cancel is pending");
      context.metrics.set_state("stopping", false);
      is_stopping = true;
    }
  }
  return {};
}

/// The name of a gateway that is down may not resolve, so one gateway's name is enough.
Result<std::vector<GatewayResolver>> create_resolvers(const Options& options) {
  std::vector<GatewayResolver> resolvers;
  std::size_t unresolved_count = 0;
  for (const std::string& text : options.gateways) {
    KESTREL_RETURN_IF_ERROR(ClientSocket::check_address(text));
    const auto lookup = [text, uses_rings = options.client_transport == "shm"] {
      return ClientSocket::resolve_address(text).map([=](ClientSocket::Address address) {
        return ClientSocket::Address{address.native, address.uses_rings || uses_rings};
      });
    };
    const auto address = lookup();
    if (!address) {
      if (++unresolved_count == options.gateways.size()) {
        return tl::unexpected{address.error()};
      }
      spdlog::warn("{}", address.error().message);
    }
    resolvers.emplace_back(lookup, address);
  }
  return resolvers;
}

Result<> run_rebuild(const Options& options) {
  constexpr Duration kRecordTimeout = 30s;
  const char* const token = std::getenv("KESTREL_ADMIN_TOKEN");
  if (token == nullptr) {
    return make_error("--rebuild needs an operator's token in KESTREL_ADMIN_TOKEN");
  }
  const auto database = Database::open(options.state_directory, Database::Durability::kFsync);
  KESTREL_RETURN_IF_ERROR(database);
  RecordClient client{options.admin_urls, token, kRecordTimeout};
  return rebuild_state(**database, client, options.first_day, read_clocks().wall)
      .map([](const RebuildSummary& summary) {
        fmt::print("rebuilt {} logins, with {} reports for their next logons\n",
                   summary.login_count, summary.report_count);
      });
}

Result<> run_adapter(const Options& options) {
  if (options.is_rebuild) {
    return run_rebuild(options);
  }
  if (options.gateways.empty() && !options.is_drop_copy) {
    return make_error("--gateways is required");
  }
  const JsonLogging logging{options.name};
  auto resolvers = create_resolvers(options);
  KESTREL_RETURN_IF_ERROR(resolvers);
  const auto address = parse_socket_address(options.address, options.port);
  KESTREL_RETURN_IF_ERROR(address);
  Metrics metrics;
  const std::size_t descriptor_limit = raise_descriptor_limit();
  if (descriptor_limit < 2 * kReservedDescriptorCount) {
    return make_error("RLIMIT_NOFILE is {}; kestrel-fix needs at least {}", descriptor_limit,
                      2 * kReservedDescriptorCount);
  }
  const std::size_t own_limit = options.is_drop_copy ? kMaxDropCopyCount : kMaxConnectionCount;
  const std::size_t max_connection_count =
      std::min(own_limit, (descriptor_limit - kReservedDescriptorCount) / 2);
  const auto server = TcpServer::open(*address, max_connection_count, metrics);
  KESTREL_RETURN_IF_ERROR(server);
  if (max_connection_count == own_limit) {
    (*server)->set_limit_source("kestrel-fix");
  }
  std::optional<TlsTransport> tls;
  if (!options.tls_key_path.empty()) {
    auto tls_context = TlsContext::open(options.tls_certificate_path, options.tls_key_path);
    KESTREL_RETURN_IF_ERROR(tls_context);
    tls.emplace(std::move(*tls_context), **server);
  }
  using enum Database::Durability;
  // The drop copy's logins are other ones, so it never shares a file with an adapter.
  const auto database =
      Database::open(options.state_directory + (options.is_drop_copy ? "/drop-copy" : ""),
                     options.is_fsync_disabled ? kWrite : kFsync);
  KESTREL_RETURN_IF_ERROR(database);

  auto epoll = Epoll::open();
  KESTREL_RETURN_IF_ERROR(epoll);
  SystemRuntime runtime{std::move(*resolvers), std::move(*epoll), max_connection_count};
  AdapterContext context{**database, runtime, options.currency, metrics,
                         options.reports_security_status};
  if (!options.is_drop_copy) {
    if (const auto keyring = LoginKeyring::open(context.client_token)) {
      context.keyring = *keyring;
    } else {
      spdlog::warn("after a crash, cancels will wait for the next logon: {}",
                   keyring.error().message);
    }
  }
  HttpServer http_server;
  if (options.http_port != 0) {
    add_status_routes(http_server.get_router(), {options.name, "fix"}, metrics);
    KESTREL_RETURN_IF_ERROR(http_server.start(options.address, options.http_port));
  }
  TlsTransport* const transport = tls ? &*tls : nullptr;
  return options.is_drop_copy ? serve_clients<DropCopyServer>(context, runtime, **server, transport,
                                                              options.admin_urls)
                              : serve_clients<Adapter>(context, runtime, **server, transport);
}

void add_options(CLI::App& app, Options& options) {
  app.set_version_flag("--version", "kestrel-fix " KESTREL_VERSION);
  auto* gateways =
      app.add_option("--gateways", options.gateways, "Comma-separated HOST:PORT, in failover order")
          ->delimiter(',');
  auto* admin_urls =
      app.add_option("--admin-urls", options.admin_urls,
                     "Comma-separated http[s]://HOST:PORT, from which to read the order record")
          ->delimiter(',')
          ->excludes(gateways);
  auto* drop_copy = app.add_flag("--drop-copy", options.is_drop_copy,
                                 "Serve read-only copies of firms' reports instead of order entry")
                        ->needs(admin_urls);
  auto* rebuild = app.add_flag("--rebuild", options.is_rebuild,
                               "Fill a new state directory from the order record, and exit")
                      ->needs(admin_urls)
                      ->excludes(drop_copy);
  app.add_option("--first-day", options.first_day, "Of the rebuild (default: the current day)")
      ->needs(rebuild);
  app.add_option("--client-transport", options.client_transport,
                 "The link to the gateways; shm needs them on this host")
      ->check(CLI::IsMember({"tcp", "shm"}))
      ->capture_default_str();
  app.add_option("--state-directory", options.state_directory, "Where sessions and orders persist")
      ->required();
  app.add_option("--address", options.address, "IPv4 address to listen on")->capture_default_str();
  app.add_option("--port", options.port, "FIX port; 0 selects a free one")->capture_default_str();
  auto* certificate = app.add_option("--tls-certificate", options.tls_certificate_path,
                                     "PEM certificate chain; the FIX port then requires TLS 1.3");
  auto* key = app.add_option("--tls-key", options.tls_key_path, "Its PEM private key");
  certificate->needs(key);
  key->needs(certificate);
  app.add_option("--http-port", options.http_port, "Serve /health, /status and /metrics");
  app.add_option("--name", options.name, "Node name in logs and metrics")->capture_default_str();
  app.add_option("--currency", options.currency, "The only Currency (15) that orders may name")
      ->capture_default_str();
  app.add_flag("--security-status", options.reports_security_status,
               "Send every session a SecurityStatus (35=f) for each halt, call and close");
  app.add_flag("--no-fsync", options.is_fsync_disabled,
               "For test environments: a power loss can then lose recent state and repeat reports");
}

}  // namespace
}  // namespace kestrel::fix

int main(int argc, char** argv) {
  using namespace kestrel::fix;
  // A failed write must return an error instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) {
    const auto previous_handler = std::signal(signal_number, [](int) { is_stop_requested = true; });
    if (signal_number == SIGHUP && previous_handler == SIG_IGN) {
      std::signal(SIGHUP, SIG_IGN);  // As under nohup.
    }
  }
  CLI::App app{"FIX 4.4 order entry and drop copy for Kestrel", "kestrel-fix"};
  Options options;
  add_options(app, options);
  kestrel::set_action(app, [&] {
    return kestrel::normalize_server_urls(options.admin_urls).and_then([&] {
      return run_adapter(options);
    });
  });
  return kestrel::run_application(app, argc, argv);
}
