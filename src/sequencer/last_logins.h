#pragma once

#include <map>

#include "core/ids.h"
#include "core/serialization.h"
#include "core/time.h"
#include "wire/legacy_login_messages.h"

namespace kestrel {

/// The login rule of releases before 0.4.0, which estimated each login's arrival from clocks. It
/// only replays their logs, so its results must never change. LoginRecords has replaced it.
class LastLogins {
 public:
  /// Returns whether `request` must leave its account to a login that arrived later.
  [[nodiscard]] bool is_superseded(GatewayId gateway_id, const LoginAcquireRequest& request,
                                   EntryTime time) const;
  /// Records a login that has taken its account, and describes the previous logins in `reply`.
  /// `sequence` is that of its grant; for a killed account, of the next event.
  void add_login(GatewayId gateway_id, const LoginAcquireRequest& request, EntryTime time,
                 Sequence sequence, AcquireReply& reply);

  /// The log time has jumped by `duration` more than the wall clocks show to have passed.
  void on_log_time_skipped(Duration duration);
  /// Excludes `log_time_gap` from the ages of the recorded grants, so that none is overstated.
  void on_view_started(Duration log_time_gap);

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct Entry {
    // The maxima over the account's logins, and over those without an expected epoch.
    LogTime arrival_time = LogTime::min();
    LogTime unconditional_arrival_time = LogTime::min();
    /// The grants within kLateGrantDelay of this time are concurrent.
    LogTime window_start_time = LogTime::min();
    /// No login arrived later, and none that precedes the window was granted later.
    LogTime conflict_time = LogTime::min();
    // Of the newest grant to a login that was not abandoned. Each later view adds its gap.
    LogTime grant_time = LogTime::min();
    Sequence sequence{};
    GatewayId gateway_id = kNoGateway;  // Of the newest grant to any login.
  };

  std::map<AccountId, Entry> entries_;
};

}  // namespace kestrel
