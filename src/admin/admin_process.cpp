#include "admin/admin_process.h"

#include <fmt/chrono.h>
#include <malloc.h>

#include "admin/api/api_server.h"
#include "admin/audit/outcome_resolver.h"

namespace kestrel::admin {
namespace {

constexpr const char* kConsolePage =
#include "console_page.inc"
    ;

constexpr const char* kConsolePolicy =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; "
    "connect-src *; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

HttpResponse serve_console(const ReceivedRequest& /*request*/) {
  return {.body = kConsolePage,
          .headers = {{"Content-Type", "text/html; charset=utf-8"},
                      {"Content-Security-Policy", kConsolePolicy}}};
}

std::string make_audit_file_name(const NodeContext& context) {
  return fmt::format("{:%Y%m%dT%H%M%S}Z-{}-{:016x}.jsonl", fmt::gmtime(std::time(nullptr)),
                     format_node_name(context.node_id), context.nonce);
}

}  // namespace

Result<> run_admin_node(NodeRuntime& runtime) {
  // By default each HTTP thread gets an arena, which keeps the memory of its largest query.
  ::mallopt(M_ARENA_MAX, 4);
  const NodeContext& context = runtime.get_context();
  KESTREL_RETURN_IF_ERROR(runtime.open_disk());  // Durably creates and locks the data directory.
  const auto store =
      AuditStore::open(runtime.get_node_config().data_directory, make_audit_file_name(context));
  KESTREL_RETURN_IF_ERROR(store);
  AdminNode node{context};
  ClusterAccess cluster{runtime.get_deployment(), context.genesis, runtime.get_event_loop(), node};
  AuditMirror audit{**store, cluster, context.node_id, node.get_audit_failure_gauge()};
  OutcomeResolver resolver{audit, cluster, context.node_id};
  Metric& standby_gauge = context.metrics.add_gauge(
      "admin_standby_failing",
      "1 while a configured standby is unreachable, behind or has outdated files");
  std::unique_ptr<StandbyMonitor> standby;
  if (runtime.get_deployment().standby.is_configured()) {
    KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&] {
      standby = std::make_unique<StandbyMonitor>(runtime.get_deployment(), context.genesis,
                                                 standby_gauge);
      return Result<>{};
    }));
  }
  ApiServer api{cluster, audit, standby.get(), context.node_id};
  api.add_routes(runtime.get_http_router());
  audit.add_routes(runtime.get_http_router());
  runtime.get_http_router().add_route(
      "GET", "/", {.handler = serve_console, .is_public = true, .is_external = true});
  KESTREL_RETURN_IF_ERROR(runtime.call_on_background_cpus([&] {
    audit.start_threads();
    resolver.start_thread();
    return Result<>{};
  }));
  return runtime.run(node);
}

}  // namespace kestrel::admin
