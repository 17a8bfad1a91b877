#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command.h"
#include "cli/command_line.h"
#include "client/client_socket.h"
#include "fix/adapter.h"
#include "fix/gateway_resolver.h"
#include "io/http_server.h"
#include "io/json_logging.h"
#include "io/node_routes.h"
#include "io/tcp_server.h"
#include "io/tls_transport.h"

namespace kestrel::fix {
namespace {

constexpr std::size_t kMaxConnectionCount = 400;  // Each needs two of 1,024 descriptors.

struct Options {
  std::vector<std::string> gateways;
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

class SystemGatewaySocket final : public GatewaySocket {
 public:
  explicit SystemGatewaySocket(std::vector<GatewayResolver>& resolvers) : resolvers_{resolvers} {}

  void connect(std::size_t gateway_index) override {
    connect_result_ = resolvers_.at(gateway_index).refresh_address().map([this](auto address) {
      socket_.connect_to(address);
    });
  }
  std::size_t write(Bytes bytes) override { return socket_.write(bytes); }
  void close() override {
    connect_result_ = {};
    socket_.close();
  }
  Result<Bytes> read(MutableBytes buffer) override {
    KESTREL_RETURN_IF_ERROR(connect_result_);
    return socket_.read(buffer);
  }
  pollfd get_poll_entry(bool has_output) const override {
    return socket_.get_poll_entry(has_output);
  }

 private:
  std::vector<GatewayResolver>& resolvers_;
  ClientSocket socket_{std::vector<ClientSocket::Address>{}};
  Result<> connect_result_;
};

class SystemRuntime final : public Runtime {
 public:
  explicit SystemRuntime(std::vector<GatewayResolver> resolvers)
      : resolvers_{std::move(resolvers)} {}

  ClockReading read_clocks() override { return kestrel::read_clocks(); }
  std::uint64_t draw_run() override { return 0; }  // The library then draws it.
  std::size_t get_gateway_count() const override { return resolvers_.size(); }
  std::unique_ptr<GatewaySocket> create_gateway_socket() override {
    return std::make_unique<SystemGatewaySocket>(resolvers_);
  }

 private:
  std::vector<GatewayResolver> resolvers_;
};

std::atomic<bool> is_stop_requested{false};

Result<> serve_clients(AdapterContext& context, TcpServer& server, TlsTransport* tls) {
  Adapter adapter{context, tls == nullptr ? static_cast<ConnectionTransport&>(server) : *tls};
  ConnectionHandler& handler = tls == nullptr ? static_cast<ConnectionHandler&>(adapter) : *tls;
  if (tls != nullptr) {
    tls->set_handler(adapter);
  }
  LoopClock clock;
  context.metrics.set_state("ready", true);
  spdlog::info("listening on {}", format_socket_address(server.get_address()));
  bool is_stopping = false;
  // The next process has no passwords, so this one pursues the pending cancels before it exits.
  while (!is_stopping || adapter.has_connections()) {
    std::vector<pollfd> entries = adapter.list_gateway_poll_entries();
    entries.push_back({server.get_descriptor(), POLLIN});
    const Duration timeout = adapter.has_pending_work() ? 0ms : Adapter::kTimerInterval;
    ::poll(entries.data(), entries.size(), timeout / 1ms);  // A failure is an early return.
    adapter.start_round();
    server.deliver_events(handler, clock);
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

Result<> run_adapter(const Options& options) {
  const JsonLogging logging{options.name};
  auto resolvers = create_resolvers(options);
  KESTREL_RETURN_IF_ERROR(resolvers);
  const auto address = parse_socket_address(options.address, options.port);
  KESTREL_RETURN_IF_ERROR(address);
  Metrics metrics;
  const auto server = TcpServer::open(*address, kMaxConnectionCount, metrics);
  KESTREL_RETURN_IF_ERROR(server);
  (*server)->set_limit_source("kestrel-fix");
  std::optional<TlsTransport> tls;
  if (!options.tls_key_path.empty()) {
    auto tls_context = TlsContext::open(options.tls_certificate_path, options.tls_key_path);
    KESTREL_RETURN_IF_ERROR(tls_context);
    tls.emplace(std::move(*tls_context), **server);
  }
  using enum Database::Durability;
  const auto database =
      Database::open(options.state_directory, options.is_fsync_disabled ? kWrite : kFsync);
  KESTREL_RETURN_IF_ERROR(database);

  SystemRuntime runtime{std::move(*resolvers)};
  AdapterContext context{**database, runtime, options.currency, metrics,
                         options.reports_security_status};
  HttpServer http_server;
  if (options.http_port != 0) {
    add_status_routes(http_server.get_router(), {options.name, "fix"}, metrics);
    KESTREL_RETURN_IF_ERROR(http_server.start(options.address, options.http_port));
  }
  return serve_clients(context, **server, tls ? &*tls : nullptr);
}

void add_options(CLI::App& app, Options& options) {
  app.set_version_flag("--version", "kestrel-fix " KESTREL_VERSION);
  app.add_option("--gateways", options.gateways, "Comma-separated HOST:PORT, in failover order")
      ->required()
      ->delimiter(',');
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
  CLI::App app{"FIX 4.4 order entry for Kestrel gateways", "kestrel-fix"};
  Options options;
  add_options(app, options);
  kestrel::set_action(app, [&] { return run_adapter(options); });
  return kestrel::run_application(app, argc, argv);
}
