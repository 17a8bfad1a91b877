#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "core/connection.h"
#include "gateway/account_port.h"
#include "gateway/day/market_day.h"
#include "gateway/session/plain_recovery.h"
#include "gateway/session/reject_log.h"
#include "gateway/session/report_log.h"
#include "gateway/work_list.h"
#include "stream/client/barrier_client.h"
#include "stream/reference_data.h"
#include "wire/soup.h"

namespace kestrel::gateway {

enum class SessionState : std::uint8_t {
  kOpen,
  kEnding,   // Send the backlog and End of Session, then close.
  kAborted,  // Close without End of Session: the client must log in again for a restatement.
};

/// Every client sends the same login, so its next packet decides.
enum class RecoveryMode : std::uint8_t {
  kUndecided,
  kCursor,  // The packet was a Restated query: the client asks for what it has missed.
  kPlain,   // See PlainRecovery.
};

class Session;
struct DirtyTag;

struct SessionContext {
  const ClockReading& now;
  const ReferenceData& reference_data;
  const MarketDay& day;
  AccountPort& accounts;
  ConnectionTransport& transport;
  WorkList<Session, DirtyTag>& dirty_sessions;
  ReportMemory& report_memory;
  RejectLog& rejects;
  std::size_t window_bytes = 0;
};

/// The OUCH side of a SoupBinTCP session: decodes requests for the login's accounts, and encodes
/// their reports in one numbering, which outlives the session's connections.
class Session final : public Client, public ListHook<DirtyTag> {
 public:
  Session(const SessionContext& context, soup::SessionName session_name,
          const Credential& credential);

  /// Reports the market's phase, and requests the login's accounts; with an expected epoch, only
  /// the first. The accounts of `excluded_indexes` keep their owners, and count as moved.
  void start(const LoginTerms& terms, const AccountIndexSet& excluded_indexes);
  [[nodiscard]] bool has_pending_grants() const { return pending_grant_count_ > 0; }
  /// Returns whether it refuses the orders of some account until accept_login.
  [[nodiscard]] bool has_login_conflict() const {
    return std::ranges::any_of(slots_, &Slot::has_login_conflict);
  }
  /// Appends Login Accepted to `output`, behind any grant packets that are due.
  void accept_login(ByteBuffer& output, std::uint64_t sequence_number);
  void append_end_of_session(ByteBuffer& output) const;
  /// An account that is bound later is requested with it.
  void set_input_position(InputPosition position) { terms_.input_position = position; }

  /// `message` is one OUCH request. An error closes the connection.
  [[nodiscard]] ouch::DecodeResult<> on_request(Bytes message);
  /// Ignores a debug packet that is no valid label.
  void on_debug_packet(std::string_view text);
  void on_heartbeat();
  void enable_move_reports() { reports_moves_ = true; }
  void report_status(ouch::TradingStatus status);
  void on_resume(InputPosition input_position);
  /// Continues the replays that wait for the client to read, and a postponed start of day.
  void on_output_written() {
    if (day_.is_start_due()) [[unlikely]] {
      try_report_day_start();
    }
    if (!waiting_indexes_.empty()) [[unlikely]] {
      continue_replays();
    }
  }
  /// The client has disconnected or logged out. A repeat has no effect until on_resume.
  void on_disconnect();
  void on_login_disabled();
  /// The session may outlast a change of its login, and a later approval would pass the engines'
  /// control check.
  void reject_held_orders();
  [[nodiscard]] bool can_resume_at(std::uint64_t sequence_number) const {
    return is_accepted_ && state == SessionState::kOpen && day_.can_resume_at(sequence_number);
  }
  void on_market_changed(const StreamEvent& event);
  /// Copies the flag of its connection.
  void set_previous_day_input(bool has_input) { day_.set_previous_input(has_input); }
  /// Sends the start of day, if only that input delayed it.
  void end_previous_day_input();
  /// Submits the queries that wait for the end of that input.
  void submit_deferred_queries();
  /// Must precede the destruction.
  void close_accounts();

  void on_report(const ClientReport& report) override;
  void on_query_answer(ouch::AccountQueryResponse answer) override;
  bool request_output_capacity(std::uint8_t account_index) override;
  ConflictAction on_login_conflict(std::uint8_t account_index) override;
  void on_login_decided(const std::optional<soup::Grant>& grant) override;

  /// Requests that the next flush writes the backlog and applies `state`.
  void mark_dirty() {
    if (!is_linked()) {
      dirty_time = context_.now.monotonic;
      context_.dirty_sessions.add(*this);
    }
  }
  void request_close(SessionState closing_state);
  /// Closes the session without End of Session, and tells the client `cause`, a literal.
  void abort(const char* cause);

  [[nodiscard]] std::ptrdiff_t get_account_count() const { return std::ssize(slots_); }
  [[nodiscard]] bool has_unanswered_requests() const;
  [[nodiscard]] bool has_moved_account() const { return has_moved_account_; }
  [[nodiscard]] bool is_login_disabled() const { return is_login_disabled_; }
  [[nodiscard]] bool is_numbered() const { return terms_.numbering.run != 0; }
  [[nodiscard]] RecoveryMode get_mode() const { return mode_; }
  /// Returns null unless abort was called.
  [[nodiscard]] const char* get_abort_cause() const { return abort_cause_; }

  // SessionTable's share.
  ReportLog reports;
  std::optional<ConnectionId> connection_id;
  MonotonicTime dirty_time;  // When it began to wait for the flush.
  SessionState state = SessionState::kOpen;
  const soup::SessionName name;
  const Username username;
  MonotonicTime resume_deadline;  // Applies while there is no connection.
  ReadBarrier login_barrier;      // Of the newest login or resume.

 private:
  /// An order of a client with a cursor normally touches none of it.
  struct Slot {
    Account* account = nullptr;
    OrderId max_resent_id{};        // A copy of the recovery's, for the order path.
    OrderId max_unbound_id{};       // Today's highest that was rejected before the slot existed.
    OrderId max_previous_day_id{};  // No higher id was used on the previous day.
    bool has_login_conflict = false;
    bool is_moved = false;
    bool is_move_due = false;                 // The client has not been told of the move.
    std::unique_ptr<PlainRecovery> recovery;  // Null for a client with a cursor.
  };

  template <typename Request>
  void dispatch_request(const Request& request);
  [[nodiscard]] Account& get_account(std::size_t account_index) const;
  void dispatch_query(Slot& slot, const ouch::AccountQuery& query);
  /// Rejects a request that cannot use up an order id.
  void reject_request(const auto& request, RejectReason reason);
  /// `request` has an order id, and was unread at the market open.
  void refuse_previous_day_request(const Slot& slot, const auto& request);
  /// Keeps a resend of the rejected `request` from being accepted once `account_index` is bound.
  void record_unbound_id(std::size_t account_index, const ClientRequest& request);
  /// Requests the accounts of the login that this session does not have yet.
  void open_accounts(const AccountIndexSet& excluded_indexes = {});
  void on_account_moved(std::size_t account_index);
  void report_break(const ClientReport& report);
  void report_move(Slot& slot);
  void report_event(std::optional<ouch::EventCode> event_code);
  /// Waits for the last requests and reports of the previous day, whose order ids the event frees.
  void try_report_day_start();
  /// Does nothing unless the event is due.
  void report_day_start();

  /// Does nothing unless the mode is undecided.
  void select_mode(RecoveryMode mode);
  void on_replay_report(Slot& slot, const ClientReport& report);
  [[nodiscard]] bool withhold_report(const ClientReport& report);
  /// Sends the reports that the slot's recovery has released.
  void flush_recovery(Slot& slot);
  void abort_if_deferred(const Slot& slot);
  void discard_recovery(Slot& slot);
  void continue_replays();

  void record_reject(const ClientReport& report);
  void encode_report(const ClientReport& report);
  void send_report(const auto& report);

  RecoveryMode mode_ = RecoveryMode::kUndecided;
  /// An abort has replaced a report. An execution cursor is a count, so after a later execution the
  /// next login would repeat that one and omit the missing one.
  bool has_report_gap_ = false;
  bool cancel_on_disconnect_;
  bool may_have_unread_resends_ = false;  // A heartbeat follows the resends of a resume.
  bool reports_moves_ = false;
  bool omits_breaks_ = false;           // The client keeps a cursor that does not count them.
  std::uint16_t recovering_count_ = 0;  // Slots whose recovery is unfinished.
  std::uint16_t pending_grant_count_ = 0;
  bool is_accepted_ = false;  // Login Accepted has been queued once.
  bool has_client_left_ = false;
  bool is_login_disabled_ = false;
  bool has_moved_account_ = false;
  SessionContext context_;
  std::vector<Slot> slots_;                    // Indexed by UserRefIdx.
  std::vector<std::uint8_t> waiting_indexes_;  // Of the replays that wait for output capacity.
  const char* abort_cause_ = nullptr;
  std::vector<AccountId> account_ids_;  // Of the slots.
  LoginTerms terms_;
  ByteBuffer grant_packets_;  // Until Login Accepted.
  std::vector<ouch::AccountQuery> deferred_queries_;
  /// Today's highest rejected id for each UserRefIdx without a slot.
  std::map<std::size_t, OrderId> max_unbound_ids_;
};

}  // namespace kestrel::gateway
