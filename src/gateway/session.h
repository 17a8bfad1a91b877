#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/connection.h"
#include "gateway/account.h"
#include "gateway/report_log.h"
#include "gateway/work_list.h"
#include "wire/soup.h"

namespace kestrel::gateway {

enum class SessionState : std::uint8_t {
  kOpen,
  kEnding,   // Send the backlog and End of Session, then close.
  kAborted,  // Close without End of Session: the client must log in again for a restatement.
};

struct DirtyTag;

/// A SoupBinTCP session: one numbering of reports, which outlives its connections.
struct Session : ListHook<DirtyTag> {
  Session(WorkList<Session, DirtyTag>& dirty_list, std::size_t window_bytes, ReportMemory& memory)
      : dirty_sessions{dirty_list}, reports{window_bytes, memory} {}

  /// Requests that the next poll writes the backlog and applies `state`.
  void mark_dirty() { dirty_sessions.add(*this); }

  void send_report(const auto& report) {
    reports.append_report(report);
    mark_dirty();
  }

  void request_close(SessionState closing_state) {
    state = std::max(state, closing_state);
    mark_dirty();
  }

  WorkList<Session, DirtyTag>& dirty_sessions;
  ReportLog reports;
  std::vector<std::unique_ptr<Account>> accounts;  // Indexed by UserRefIdx.
  std::optional<ConnectionId> connection_id;
  SessionState state = SessionState::kOpen;
  bool cancel_on_disconnect = false;
  soup::SessionName name{};
  Username username{};
  MonotonicTime resume_deadline;  // Applies while there is no connection.
};

/// Queues `report` for the client of `account`, which has a session.
template <typename Report>
void send_report(const Account& account, Report report) {
  report.account_index = account.account_index;
  account.session->send_report(report);
}

/// As send_report, for an order or execution that precedes the session.
template <typename Report>
void send_restated_report(const Account& account, Report report) {
  report.account_index = account.account_index;
  report.is_restated = true;
  account.session->reports.append_restated_report(report);
  account.session->mark_dirty();
}

}  // namespace kestrel::gateway
