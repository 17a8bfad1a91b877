#include "record/reject_route.h"

namespace kestrel::record {

void add_reject_route(NodeRuntime& runtime, gateway::RejectLog& rejects) {
  rejects.set_start_time(read_clocks().wall);
  static constexpr WorkerPool kRejectPool{1};
  const auto serve_rejects = [&runtime, &rejects](const ReceivedRequest& request) {
    const auto account_id = static_cast<AccountId>(
        std::strtoul(request.get_query_value("account_id").c_str(), nullptr, 10));
    gateway::RejectLog::Listing listing;
    if (!runtime.get_event_loop().execute_task(
            [&] { listing = rejects.list_rejects(account_id); })) {
      return make_error_response(409, "the gateway is stopping");
    }
    return HttpResponse{.body = encode_record_body(listing.header, listing.rows),
                        .headers = {{"Content-Type", "application/octet-stream"}}};
  };
  runtime.get_http_router().add_route("GET", kRejectsPath,
                                      {.handler = serve_rejects, .pool = &kRejectPool});
}

}  // namespace kestrel::record
