#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/connection.h"
#include "gateway/account_port.h"
#include "gateway/session/report_log.h"
#include "gateway/work_list.h"
#include "stream/reference_data.h"
#include "wire/soup.h"

namespace kestrel::gateway {

enum class SessionState : std::uint8_t {
  kOpen,
  kEnding,   // Send the backlog and End of Session, then close.
  kAborted,  // Close without End of Session: the client must log in again for a restatement.
};

class Session;
struct DirtyTag;

struct SessionContext {
  const ClockReading& now;
  const ReferenceData& reference_data;
  AccountPort& accounts;
  WorkList<Session, DirtyTag>& dirty_sessions;
  ReportMemory& report_memory;
  std::size_t window_bytes = 0;
};

/// The OUCH side of a SoupBinTCP session: decodes requests for the login's accounts, and encodes
/// their reports in one numbering, which outlives the session's connections.
class Session final : public Client, public ListHook<DirtyTag> {
 public:
  Session(const SessionContext& context, soup::SessionName session_name,
          const Credential& credential);

  /// Reports the market's phase, and takes the login's accounts.
  void start();
  /// `message` is one OUCH request. An error closes the connection.
  [[nodiscard]] ouch::DecodeResult<> on_request(Bytes message);
  void on_disconnect();
  void on_login_disabled();
  /// A client resends its unanswered requests after a resume, so it must have seen the day start.
  [[nodiscard]] bool can_resume_at(std::uint64_t sequence_number) const {
    return state == SessionState::kOpen && sequence_number > day_start_sequence_number_;
  }
  void on_market_changed(MarketPhase phase);
  /// Must precede the destruction.
  void close_accounts();

  void on_report(const ClientReport& report) override;
  void on_query_answer(const ouch::AccountQueryResponse& answer) override;

  /// Requests that the next flush writes the backlog and applies `state`.
  void mark_dirty() { context_.dirty_sessions.add(*this); }
  void request_close(SessionState closing_state) {
    state = std::max(state, closing_state);
    mark_dirty();
  }
  [[nodiscard]] std::ptrdiff_t get_account_count() const { return std::ssize(accounts_); }

  // SessionServer's share.
  ReportLog reports;
  std::optional<ConnectionId> connection_id;
  SessionState state = SessionState::kOpen;
  const soup::SessionName name;
  const Username username;
  MonotonicTime resume_deadline;  // Applies while there is no connection.

 private:
  template <typename Request>
  void dispatch_request(const Request& request);
  /// Rejects a request that cannot use up an order id.
  void reject_request(const auto& request, RejectReason reason);
  /// Takes the accounts of the login that this session does not have yet.
  void open_accounts();
  void report_market_phase(MarketPhase phase);
  void on_account_moved(std::size_t account_index);
  void send_report(const auto& report);

  SessionContext context_;
  std::vector<Account*> accounts_;  // Indexed by UserRefIdx.
  std::vector<bool> is_moved_;      // Likewise.
  bool cancel_on_disconnect_;
  std::uint64_t day_start_sequence_number_ = 0;  // Of the newest day roll's System Event.
};

}  // namespace kestrel::gateway
