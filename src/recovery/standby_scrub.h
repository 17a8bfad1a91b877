#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "admin/audit/audit_store.h"
#include "config/deployment.h"
#include "standby/follower.h"
#include "standby/journal_scrubber.h"

namespace kestrel {

/// A thread that keeps reading a standby's log, trade journal and audit record, and repairs them
/// while the cluster can still supply what is lost. The follower's thread calls every method.
class StandbyScrub {
 public:
  /// What only the follower can repair.
  enum class Damage : std::uint8_t { kNone, kLog, kOpenJournalFile };

  /// The arguments must outlive the scrub.
  StandbyScrub(const Deployment& deployment, const Genesis& genesis, admin::AuditStore& audit_store,
               Metrics& metrics);

  /// Passes on what `follower` has synced to `disk`, and starts the thread if it is stopped.
  void follow_progress(Disk& disk, const standby::Follower& follower);
  /// Call it before `disk` is released, or another Follower is opened.
  void stop_thread() { thread_ = {}; }
  [[nodiscard]] Damage take_damage() { return damage_.exchange(Damage::kNone); }

 private:
  void scrub_copy(Disk& disk, JournalLayout layout, const std::stop_token& stop_token);
  void scrub_log(Disk& disk);
  void scrub_audit_record(const std::stop_token& stop_token);
  /// Returns whether the pass continues.
  bool scrub_journal_file(standby::JournalScrubber& scrubber, const std::stop_token& stop_token);
  [[nodiscard]] Result<ByteBuffer> send_request(const standby::CopyRequest& request,
                                                const std::stop_token& stop_token) const;
  [[nodiscard]] standby::SyncedExtent get_extent();

  const Deployment& deployment_;
  const Genesis& genesis_;
  admin::AuditStore& audit_store_;
  Metric& pass_count_;
  Metric& corruption_count_;
  Sequence journal_position_{};
  std::atomic<Damage> damage_ = Damage::kNone;
  std::mutex mutex_;  // Guards `extent_`.
  standby::SyncedExtent extent_;
  std::jthread thread_;
};

}  // namespace kestrel
