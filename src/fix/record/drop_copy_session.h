#pragma once

#include <future>

#include "fix/record/event_translator.h"
#include "fix/session_engine.h"

namespace kestrel::fix {

/// A blocking call of a RecordClient, on a thread of its own. Its destructor waits for that.
template <typename Value>
using RecordCall = std::future<RecordResult<Value>>;

template <typename Value>
[[nodiscard]] bool is_running(const RecordCall<Value>& call) {
  return call.valid() && call.wait_for(0s) != std::future_status::ready;
}

/// Follows the order record for one authenticated operator, and sends a report for each event. Its
/// position is stored in the transaction of those reports, so each event is sent once.
class DropCopySession final : SessionListener {
 public:
  /// Deletes the login's stored messages if they are of another firm. Call it before check_logon.
  static void reset_foreign_state(Database& database, const RecordAccess& access);

  /// Answers `logon`, which has passed SessionEngine::check_logon. `call` holds its requests of
  /// `client`, and both outlive it.
  DropCopySession(AdapterContext& context, const Logon& logon, RecordAccess access,
                  RecordClient& client, RecordCall<RecordedPage>& call, std::string& output);

  [[nodiscard]] SessionEngine& get_engine() { return engine_; }
  [[nodiscard]] const std::string& get_firm_name() const { return access_.firm_name; }
  /// Does a bounded amount of work.
  void process_slice();
  [[nodiscard]] bool has_pending_work() const {
    return engine_.has_pending_work() || may_have_expired_orders_ ||
           (page_ && engine_.get_sender().is_ready());
  }
  /// Returns false while the record of some engine cannot be read.
  [[nodiscard]] bool is_ready() const { return delay_cause_.empty(); }
  /// Must precede each commit.
  void save_state();

 private:
  /// By generation and engine: the position of the last event that was processed.
  using Positions = std::map<std::pair<int, int>, std::pair<std::uint64_t, std::uint64_t>>;

  struct State {
    std::uint32_t day_number = 0;
    std::uint64_t run_number = 0;  // Counts the starts of a day.
    std::string cursor;            // Of the first page that is not wholly processed.
    Positions positions;
    WallTime last_event_time;
    WallTime resend_time;  // The client may have the events through it.
    int generation = kUnknownGeneration;
    int first_number = INT_MAX;  // The reports from this MsgSeqNum on are of this run.
    /// These are set while an engine that was unavailable has yet to finish the previous day, and
    /// until the client has acknowledged that, so that a reset repeats it first.
    std::string first_cursor;
    std::uint64_t previous_day_run_number = 0;
    Positions previous_day_positions;  // That run may have passed `first_cursor`.

    bool operator==(const State&) const = default;
  };

  [[nodiscard]] int get_first_repeated_number() const override;
  void on_fix_logon(const Logon& logon) override;
  void on_fix_request(const Message& request, WallTime arrival_time) override;

  [[nodiscard]] static Positions parse_positions(const std::string& text);
  [[nodiscard]] static std::string format_positions(const Positions& positions);
  void load_state();
  /// With a `first_cursor`, the previous day's fields of State must be set.
  void start_day(std::uint32_t day_number, std::string first_cursor = {});
  void open_translators();
  void finish_page();
  /// Continues with the first day that may differ from what has been read.
  void start_generation(const RecordDay& day);
  /// The repeat of the day has gone as far as it can.
  void release_held_reports();
  void poll_call();
  /// Tells the client of those that have left the firm, and stores the others.
  void on_accounts_changed(FirmAccounts accounts);
  void on_record_error(const RecordError& error);
  void set_delay_cause(const std::string& cause);
  void process_event(const RecordedEvent& event);

  AdapterContext& context_;
  RecordAccess access_;
  RecordClient& client_;
  RecordCall<RecordedPage>& call_;
  SessionEngine engine_;
  State state_;
  State saved_state_;
  std::shared_ptr<const FirmAccounts> accounts_;  // Shared with `call_`.
  std::optional<EventTranslator> translator_;
  std::optional<EventTranslator> previous_day_translator_;
  std::optional<int> previous_day_end_number_;  // No later MsgSeqNum is of that translator.
  std::optional<RecordedPage> page_;
  std::size_t next_event_index_ = 0;   // In `page_`.
  std::uint64_t call_run_number_ = 0;  // The result of a call of an earlier run is discarded.
  MonotonicTime call_time_;            // The earliest for the next call.
  std::string delay_cause_;
  bool may_have_expired_orders_ = true;
  bool may_have_held_reports_ = true;
};

}  // namespace kestrel::fix
