#include "admin/cluster_access.h"

#include <thread>

#include "admin/actions/request_id.h"
#include "config/genesis_file.h"
#include "io/event_loop.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

tl::unexpected<ApiError> make_unconfirmed_error(const AdminReply& reply) {
  std::vector<std::size_t> engine_indexes;
  for (std::size_t index = 0; index < kMaxEngineCount; ++index) {
    if (((reply.unconfirmed_engines >> index) & 1) != 0) {
      engine_indexes.push_back(index);
    }
  }
  return make_api_error(kOutcomeUnknown,
                        "not yet confirmed by engine-{}: the request is committed at sequence {}, "
                        "and binds an engine only once that engine has applied it",
                        fmt::join(engine_indexes, ", engine-"), reply.sequence);
}

}  // namespace

ClusterAccess::ClusterAccess(const Deployment& deployment, const Genesis& genesis, EventLoop& loop,
                             AdminNode& node)
    : initial_deployment_{deployment},
      genesis_{genesis},
      fingerprint_{compute_fingerprint(genesis)},
      loop_{loop},
      node_{node},
      deployment_{std::make_shared<Deployment>(deployment)},
      reference_data_{genesis},
      reference_sequence_{get_base_sequence(genesis)} {}

ApiResult<std::shared_ptr<ClusterReader>> ClusterAccess::acquire_reader() {
  const auto deployment = load_current_deployment();
  const auto release_reader = [this, deployment](ClusterReader* pointer) {
    std::unique_ptr<ClusterReader> reader{pointer};
    reader->set_cancellation({});
    const std::lock_guard lock{deployment_mutex_};
    if (deployment == deployment_) {
      idle_readers_.push_back(std::move(reader));
    }
  };
  std::unique_ptr<ClusterReader> reader;
  if (const std::lock_guard lock{deployment_mutex_}; !idle_readers_.empty()) {
    reader = std::move(idle_readers_.back());
    idle_readers_.pop_back();
  }
  if (!reader) {
    auto endpoint = ToolEndpoint::open(*deployment, fingerprint_);
    if (!endpoint) {
      return make_api_error(kUnavailable, "{}", endpoint.error().message);
    }
    reader = std::make_unique<ClusterReader>(initial_deployment_.cluster, genesis_,
                                             std::move(*endpoint));
  }
  return std::shared_ptr<ClusterReader>{reader.release(), release_reader};
}

std::shared_ptr<PendingReply> ClusterAccess::submit_batch(const RequestKey& key,
                                                          std::span<const AdminRequest> batch,
                                                          std::string_view audit_row) {
  auto result = std::make_shared<PendingReply>();
  const auto set_reply = [this, result](const AdminReply& reply) {
    result->set_reply(reply, node_.get_findings(reply.request_id));
  };
  if (!loop_.execute_task([&] { node_.submit_batch(key, batch, set_reply, audit_row); })) {
    result->set_reply({.status = RequestStatus::kUnavailable});
  }
  return result;
}

AdminReply ClusterAccess::submit_and_wait(std::span<const AdminRequest> batch) {
  constexpr Duration kReplyPollInterval = 2ms;
  const auto pending = submit_batch(make_request_key(generate_request_id()), batch, {});
  const MonotonicTime deadline = read_clocks().monotonic + AdminNode::kSubmitTimeout;
  while (!pending->get_reply() && read_clocks().monotonic < deadline) {
    std::this_thread::sleep_for(kReplyPollInterval);
  }
  return pending->get_reply().value_or(AdminReply{.status = RequestStatus::kUnavailable});
}

void ClusterAccess::release_audit_rows(std::span<const AuditRowKey> keys) {
  // A row whose release is lost is imported and released again.
  std::ignore = loop_.execute_task([&] {
    for (const AuditRowKey key : keys) {
      node_.release_audit_row(key);
    }
  });
}

std::future<std::optional<LogTime>> ClusterAccess::request_action_time() {
  const auto result = std::make_shared<std::promise<std::optional<LogTime>>>();
  auto future = result->get_future();
  const auto set_time = [result](std::optional<LogTime> time) { result->set_value(time); };
  if (!loop_.execute_task([&] { node_.request_action_time(set_time); })) {
    set_time(std::nullopt);
  }
  return future;
}

void ClusterAccess::announce_urgent_action(OperatorId operator_id, const StreamEvent& subject) {
  std::ignore = loop_.execute_task([&] { node_.announce_urgent_action(operator_id, subject); });
}

std::optional<AdminReply> ClusterAccess::find_unconfirmed_reply(RequestId request_id) {
  std::optional<AdminReply> unconfirmed_reply;
  std::ignore =
      loop_.execute_task([&] { unconfirmed_reply = node_.find_unconfirmed_reply(request_id); });
  return unconfirmed_reply;
}

ApiError ClusterAccess::describe_timeout(RequestId request_id) {
  if (const auto unconfirmed_reply = find_unconfirmed_reply(request_id)) {
    return make_unconfirmed_error(*unconfirmed_reply).value();
  }
  return {kOutcomeUnknown,
          "the sequencer, an engine or the account's gateway has not confirmed the request, which "
          "may still apply"};
}

ApiResult<Sequence> ClusterAccess::visit_reference_data(
    ClusterReader& reader, Sequence min_sequence,
    const std::function<void(const ReferenceData&)>& visit) {
  std::unique_lock lock{reference_mutex_};
  if (reference_sequence_ < min_sequence) {
    lock.unlock();
    KESTREL_RETURN_IF_ERROR(load_reference_data(reader, min_sequence));
    lock.lock();
  }
  visit(reference_data_);
  return reference_sequence_;
}

ApiResult<> ClusterAccess::load_reference_data(ClusterReader& reader, Sequence min_sequence) {
  std::unique_lock lock{reference_mutex_};
  const Sequence after = reference_sequence_;
  lock.unlock();
  const auto snapshot = reader.fetch_reference_events(after, min_sequence);
  KESTREL_RETURN_IF_ERROR(snapshot);
  lock.lock();
  for (const StreamEvent& event : get_events_after(snapshot->events, reference_sequence_)) {
    reference_data_.apply_event(event);
    trading_day_.apply_event(event);
  }
  reference_sequence_ = std::max(reference_sequence_, snapshot->sequence);
  return {};
}

ApiResult<TradingDay> ClusterAccess::fetch_trading_day(ClusterReader& reader,
                                                       Sequence min_sequence) {
  TradingDay day{genesis_};
  KESTREL_RETURN_IF_ERROR(visit_reference_data(reader, min_sequence,
                                               [&](const ReferenceData&) { day = trading_day_; }));
  return day;
}

std::shared_ptr<const Deployment> ClusterAccess::load_current_deployment() {
  const std::filesystem::path& path = initial_deployment_.config_path;
  std::error_code error;
  const auto config_time = std::filesystem::last_write_time(path, error);
  const std::lock_guard lock{deployment_mutex_};
  if (std::exchange(config_time_, config_time) != config_time) {
    // An unreadable or invalid file leaves the previous contents in use.
    if (auto layout = load_layout(path)) {
      auto deployment = std::make_shared<Deployment>(initial_deployment_);
      deployment->hosts = std::move(layout->hosts);
      deployment->nodes = std::move(layout->nodes);
      deployment_ = std::move(deployment);
      idle_readers_.clear();
    }
  }
  return deployment_;
}

}  // namespace kestrel::admin
