#include "recovery/standby_scrub.h"

#include <spdlog/spdlog.h>

#include "admin/audit/audit_mirror.h"
#include "core/sleep.h"
#include "io/http_client.h"
#include "recovery/standby_process.h"
#include "replication/log_replay.h"

namespace kestrel {
namespace {

using namespace standby;

constexpr Duration kStepInterval = 50ms;  // As at a replica: at most 1.3 million events a second.
constexpr Duration kMinRoundInterval = 1s;
/// A pass over the journal can take hours, so the other files are read again after this time.
constexpr Duration kMaxJournalTime = 60s;
/// The log and the audit record are read at full speed, but only for this fraction of the time.
constexpr int kDutyCycleDivisor = 20;
constexpr Duration kRequestTimeout = 2s;

}  // namespace

StandbyScrub::StandbyScrub(const Deployment& deployment, const Genesis& genesis,
                           admin::AuditStore& audit_store, Metrics& metrics)
    : deployment_{deployment},
      genesis_{genesis},
      audit_store_{audit_store},
      pass_count_{metrics.add_counter("standby_scrubs_total", "Completed passes over the copy")},
      corruption_count_{metrics.add_counter("standby_corruptions_total",
                                            "Damaged or missing files that the scrub has found")} {}

void StandbyScrub::follow_progress(Disk& disk, const Follower& follower) {
  {
    const std::scoped_lock lock{mutex_};
    extent_ = follower.get_synced_extent();
  }
  if (!thread_.joinable()) {
    thread_ = std::jthread{std::bind_front(&StandbyScrub::scrub_copy, this, std::ref(disk),
                                           follower.get_journal_layout())};
  }
}

void StandbyScrub::scrub_copy(Disk& disk, JournalLayout layout, const std::stop_token& stop_token) {
  const auto wait_for_step = [&]() -> Result<> {
    return sleep_unless_stopped(stop_token, kStepInterval) ? Result<>{}
                                                           : make_error("the scrub is stopping");
  };
  JournalScrubber scrubber{
      disk,
      genesis_,
      layout,
      {[&](const CopyRequest& request) { return send_request(request, stop_token); },
       wait_for_step}};
  for (MonotonicTime round_time = read_clocks().monotonic + kMinRoundInterval;
       sleep_unless_stopped(stop_token, round_time - read_clocks().monotonic);) {
    const MonotonicTime start_time = read_clocks().monotonic;
    scrub_log(disk);
    scrub_audit_record(stop_token);
    const MonotonicTime end_time = read_clocks().monotonic;
    round_time =
        end_time + std::max(kMinRoundInterval, kDutyCycleDivisor * (end_time - start_time));
    while (scrub_journal_file(scrubber, stop_token) &&
           read_clocks().monotonic < std::max(round_time, end_time + kMaxJournalTime)) {
    }
  }
}

void StandbyScrub::scrub_log(Disk& disk) {
  const auto is_log_intact = [&] {
    const std::uint64_t synced_index = get_extent().log_index;
    return find_last_stored_cursor(disk).value_or(LogCursor{}).index >= synced_index;
  };
  // A concurrent checkpoint can remove the files that one attempt reads.
  constexpr int kAttemptCount = 2;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (is_log_intact()) {
      return;
    }
  }
  spdlog::error("the log is corrupt; replacing it by a checkpoint");
  corruption_count_.add();
  damage_ = Damage::kLog;
}

void StandbyScrub::scrub_audit_record(const std::stop_token& stop_token) {
  std::vector<const NodeConfig*> admin_nodes;
  for (const NodeConfig& node : deployment_.nodes) {
    if (node.id.role == Role::kAdmin) {
      admin_nodes.push_back(&node);
    }
  }
  const auto counts = admin::repair_audit_files(deployment_, admin_nodes, audit_store_, stop_token);
  corruption_count_.add(counts.repaired_count + counts.failed_count);
}

bool StandbyScrub::scrub_journal_file(JournalScrubber& scrubber,
                                      const std::stop_token& stop_token) {
  using enum JournalScrubber::Outcome;
  Sequence position = journal_position_;
  const auto outcome = scrubber.scrub_next_file(position, get_extent().journal_sequence);
  if (stop_token.stop_requested()) {
    return false;
  }
  journal_position_ = position;
  if (outcome == kPassComplete) {
    pass_count_.add();
  } else if (outcome != kIntact) {
    spdlog::error("the trade journal's file through sequence {} is damaged or missing; {}",
                  position,
                  outcome ? "fetching it again" : "cannot repair it: " + outcome.error().message);
    corruption_count_.add();
  }
  if (outcome == kOpenFileDamaged) {
    damage_ = Damage::kOpenJournalFile;
  }
  return outcome != kPassComplete;
}

Result<ByteBuffer> StandbyScrub::send_request(const CopyRequest& request,
                                              const std::stop_token& stop_token) const {
  Result<std::string> body = make_error("the scrub is stopping");
  for (std::uint8_t index = 0; !body && index < kReplicaCount && !stop_token.stop_requested();
       ++index) {
    body = send_node_request(deployment_, *deployment_.find_node(make_sequencer_node(index)),
                             make_http_request(request), kRequestTimeout);
  }
  return body.map([](const std::string& text) {
    const Bytes bytes = std::as_bytes(std::span{text});
    return ByteBuffer(bytes.begin(), bytes.end());
  });
}

SyncedExtent StandbyScrub::get_extent() {
  const std::scoped_lock lock{mutex_};
  return extent_;
}

}  // namespace kestrel
