#include "fix/record/drop_copy_session.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "fix/reports.h"

namespace kestrel::fix {
namespace {

constexpr Duration kPollInterval = 50ms;  // The engines sync their logs as often.
constexpr Duration kRetryInterval = 500ms;

}  // namespace

void DropCopySession::reset_foreign_state(Database& database, const RecordAccess& access) {
  bool is_foreign = false;
  database.query_rows(
      "UPDATE drop_copies SET firm = ?2, day_number = 0 WHERE username = ?1 AND firm != ?2 "
      "RETURNING 1",
      [&](SQLite::Statement&) { is_foreign = true; }, access.operator_name, access.firm_name);
  if (is_foreign) {
    for (const char* sql :
         {"DELETE FROM sessions WHERE username = ?", "DELETE FROM messages WHERE username = ?",
          "DELETE FROM deferred_messages WHERE username = ?",
          "DELETE FROM drop_copy_accounts WHERE username = ?"}) {
      database.execute_statement(sql, access.operator_name);
    }
  }
}

DropCopySession::DropCopySession(AdapterContext& context, const Logon& logon, RecordAccess access,
                                 RecordClient& client, RecordCall<RecordedPage>& call,
                                 std::string& output)
    : context_{context},
      access_{std::move(access)},
      client_{client},
      call_{call},
      engine_{context, logon.credentials, *this, output} {
  load_state();
  open_translators();
  if (state_.day_number == 0) {
    state_.resend_time = context_.now.wall;
    state_.generation = access_.day.generation;
    start_day(access_.day.number);
  } else if (state_.generation != access_.day.generation) {
    start_generation(access_.day);
  }
  engine_.accept_logon(logon);
}

DropCopySession::Positions DropCopySession::parse_positions(const std::string& text) {
  Positions positions;
  std::istringstream stream{text};
  for (std::pair<int, int> key; stream >> key.first >> key.second;) {
    stream >> positions[key].first >> positions[key].second;
  }
  return positions;
}

std::string DropCopySession::format_positions(const Positions& positions) {
  std::string text;
  for (const auto& [key, position] : positions) {
    text += fmt::format("{} {} {} {} ", key.first, key.second, position.first, position.second);
  }
  return text;
}

void DropCopySession::load_state() {
  std::string positions;
  context_.database.query_rows(
      "SELECT day_number, run_number, cursor, positions, last_event_time, resend_time "
      "FROM drop_copies WHERE username = ?",
      [&](SQLite::Statement& row) {
        read_columns(row, state_.day_number, state_.run_number, state_.cursor, positions,
                     state_.last_event_time, state_.resend_time);
      },
      access_.operator_name);
  state_.positions = parse_positions(positions);
  context_.database.query_rows(
      "SELECT generation, first_number, first_cursor, previous_day_run_number, "
      "previous_day_positions FROM drop_copy_runs WHERE username = ? AND run_number = ?",
      [&](SQLite::Statement& row) {
        read_columns(row, state_.generation, state_.first_number, state_.first_cursor,
                     state_.previous_day_run_number, positions);
        state_.previous_day_positions = parse_positions(positions);
      },
      access_.operator_name, state_.run_number);
  saved_state_ = state_;
  // Release 0.4.0 has stored no generation. Only a restore lowers the day.
  if (state_.generation == kUnknownGeneration && state_.day_number <= access_.day.number) {
    state_.generation = state_.cursor.empty() ? access_.day.generation : std::stoi(state_.cursor);
  }
  FirmAccounts accounts;
  context_.database.query_rows(
      "SELECT account_id FROM drop_copy_accounts WHERE username = ? ORDER BY account_id",
      [&](SQLite::Statement& row) { read_columns(row, accounts.ids.emplace_back()); },
      access_.operator_name);
  accounts_ = std::make_shared<FirmAccounts>(std::move(accounts));
}

void DropCopySession::save_state() {
  engine_.save_state();
  if (saved_state_ == state_) {
    return;
  }
  saved_state_ = state_;
  context_.database.execute_statement(
      "REPLACE INTO drop_copies VALUES (?, ?, ?, ?, ?, ?, ?, ?)", access_.operator_name,
      access_.firm_name, state_.day_number, state_.run_number, state_.cursor,
      format_positions(state_.positions), state_.last_event_time, state_.resend_time);
  context_.database.execute_statement(
      "REPLACE INTO drop_copy_runs VALUES (?, ?, ?, ?, ?, ?, ?)", access_.operator_name,
      state_.run_number, state_.generation, state_.first_number, state_.first_cursor,
      state_.previous_day_run_number, format_positions(state_.previous_day_positions));
}

void DropCopySession::start_day(std::uint32_t day_number, std::string first_cursor) {
  state_.day_number = day_number;
  state_.cursor = first_cursor;
  state_.first_cursor = std::move(first_cursor);
  state_.positions.clear();
  state_.first_number = INT_MAX;
  ++state_.run_number;
  open_translators();
  if (previous_day_translator_) {
    previous_day_translator_->copy_base_labels();
  }
  page_.reset();
}

void DropCopySession::open_translators() {
  translator_.emplace(context_.database, access_.operator_name, state_.run_number);
  previous_day_translator_.reset();
  previous_day_end_number_.reset();
  if (!state_.first_cursor.empty()) {
    previous_day_translator_.emplace(context_.database, access_.operator_name,
                                     state_.previous_day_run_number, state_.run_number);
  }
  may_have_expired_orders_ = true;
}

// The export of each day through the generation's first starts with a gap, which becomes News.
void DropCopySession::start_generation(const RecordDay& day) {
  access_.day = day;
  state_.generation = day.generation;
  start_day(std::min(state_.day_number, day.first_number));
}

int DropCopySession::get_first_repeated_number() const {
  return state_.day_number >= access_.day.number ? state_.first_number : INT_MAX;
}

// An earlier day continues, and the current one then follows from its start. The client may have
// had both from another process.
void DropCopySession::on_fix_logon(const Logon& logon) {
  if (!logon.is_reset) {
    return;
  }
  state_.resend_time = std::max(context_.now.wall, state_.last_event_time);
  state_.first_number = INT_MAX;
  may_have_held_reports_ = true;
  previous_day_end_number_.reset();
  if (state_.day_number >= access_.day.number) {
    start_day(state_.day_number, state_.first_cursor);
  }
}

// They are sent although they are normally duplicates by now, because the record may lack them.
void DropCopySession::release_held_reports() {
  if (std::exchange(may_have_held_reports_, false)) {
    engine_.release_held_reports();
  }
}

void DropCopySession::on_fix_request(const Message& request, WallTime /*arrival_time*/) {
  constexpr const char* kNotAuthorized = "6";
  Message reject = make_unavailable_reject(request);
  reject[Tag::kBusinessRejectReason] = kNotAuthorized;
  reject[Tag::kText] = "read_only: a drop copy session takes no request";
  engine_.send_report(reject);
}

void DropCopySession::process_slice() {
  engine_.process_slice();
  if (previous_day_end_number_ && !engine_.has_unacknowledged_reports(*previous_day_end_number_)) {
    state_.first_cursor.clear();
    open_translators();
  }
  EventTranslator& oldest = previous_day_translator_ ? *previous_day_translator_ : *translator_;
  may_have_expired_orders_ = may_have_expired_orders_ && oldest.delete_expired_orders();
  poll_call();
  for (int count = 0; page_ && count < context_.slice_size && engine_.get_sender().is_ready();
       ++count) {
    if (next_event_index_ < page_->events.size()) {
      process_event(page_->events[next_event_index_++]);
    } else {
      finish_page();
    }
  }
}

void DropCopySession::finish_page() {
  if (page_->cursor.empty() || !page_->next_day_cursor.empty()) {
    release_held_reports();
    state_.previous_day_run_number = state_.run_number;
    state_.previous_day_positions = state_.positions;
    return start_day(state_.day_number + 1, page_->next_day_cursor);
  }
  if (page_->is_at_end && page_->warning.empty()) {
    release_held_reports();
  }
  if (previous_day_translator_ && page_->previous_day_engines == 0 && !previous_day_end_number_) {
    previous_day_end_number_ = engine_.get_next_outbound_number() - 1;
  }
  state_.cursor = std::exchange(page_, std::nullopt)->cursor;
}

// The next page is fetched while the current one is sent.
void DropCopySession::poll_call() {
  if (!page_ && call_.valid() && !is_running(call_)) {
    RecordResult<RecordedPage> page = call_.get();
    if (page && page->changed_accounts) {
      on_accounts_changed(*page->changed_accounts);
    }
    if (call_run_number_ != state_.run_number) {
      // The day has restarted.
    } else if (page && page->restored_day) {
      start_generation(*page->restored_day);
    } else if (page) {
      set_delay_cause(page->warning);
      call_time_ = context_.now.monotonic + (page->is_at_end ? kPollInterval : 0ms);
      page_ = std::move(*page);
      next_event_index_ = 0;
    } else {
      on_record_error(page.error());
    }
  }
  if (!call_.valid() && context_.now.monotonic >= call_time_ &&
      (!page_ || !page_->cursor.empty())) {
    call_run_number_ = state_.run_number;
    const auto fetch_page = [&client = client_, accounts = accounts_,
                             generation = state_.generation, day = state_.day_number,
                             cursor = page_ ? page_->cursor : state_.cursor] {
      return client.fetch_followed_page(generation, day, cursor).and_then([&](auto page) {
        return client.add_changed_accounts(*accounts, std::move(page));
      });
    };
    call_ = std::async(std::launch::async, fetch_page);
  }
}

// Before RuleVersion::kRelease041, an account takes its events along to another firm.
void DropCopySession::on_accounts_changed(FirmAccounts accounts) {
  constexpr std::size_t kMaxIdsPerNews = 100;
  for (std::span<const AccountId> ids = accounts.removed_ids; !ids.empty();) {
    const auto part = ids.first(std::min(ids.size(), kMaxIdsPerNews));
    ids = ids.subspan(part.size());
    engine_.send_report(make_news(
        "history_unavailable",
        fmt::format("these accounts have left the firm, and their unsent events may have gone "
                    "to their new one: {}",
                    fmt::join(part, " "))));
  }
  const auto update_rows = [&](const char* sql, const auto& ids, const auto& skipped_ids) {
    for (const AccountId id : ids) {
      if (!std::ranges::binary_search(skipped_ids, id)) {
        context_.database.execute_statement(sql, access_.operator_name, id);
      }
    }
  };
  update_rows("DELETE FROM drop_copy_accounts WHERE username = ? AND account_id = ?",
              accounts_->ids, accounts.ids);
  update_rows("INSERT INTO drop_copy_accounts VALUES (?, ?)", accounts.ids, accounts_->ids);
  accounts_ = std::make_shared<FirmAccounts>(std::move(accounts));
}

void DropCopySession::on_record_error(const RecordError& error) {
  call_time_ = context_.now.monotonic + kRetryInterval;
  if (error.http_status == 0) {
    set_delay_cause(error.message);
  } else {
    engine_.log_out(error.message);
  }
}

void DropCopySession::set_delay_cause(const std::string& cause) {
  if (std::exchange(delay_cause_, cause).empty() && !cause.empty()) {
    spdlog::warn("the drop copy of {} is delayed: {}", access_.operator_name, cause);
  }
}

void DropCopySession::process_event(const RecordedEvent& event) {
  if (event.type == RecordedEvent::Type::kGap) {
    return engine_.send_report(make_news(
        "history_unavailable", fmt::format("day {}: {}", state_.day_number, event.reason)));
  }
  const std::pair<int, int> key{event.generation, event.engine_index};
  const bool is_of_previous_day = (page_->previous_day_engines >> event.engine_index & 1) != 0;
  auto& last_position = state_.positions[key];
  if (event.position <= last_position ||
      (is_of_previous_day && event.position <= state_.previous_day_positions[key])) {
    return;  // A restart has interrupted its page.
  }
  last_position = event.position;
  state_.last_event_time = std::max(state_.last_event_time, event.time);
  EventTranslator& translator =
      is_of_previous_day ? previous_day_translator_.value() : *translator_;
  if (auto translation = translator.translate_event(event)) {
    Message& report = translation->report;
    report.insert({{Tag::kAccount, format_enum(event.account_id)}, {Tag::kCopyMsgIndicator, "Y"}});
    if (event.match_number != MatchNumber{}) {
      report.emplace(Tag::kSecondaryExecId, format_enum(event.match_number));
    }
    if (event.time <= state_.resend_time) {
      report.emplace(Tag::kPossResend, "Y");
    }
    state_.first_number = std::min(state_.first_number, engine_.get_next_outbound_number());
    engine_.send_report(report);
  }
}

}  // namespace kestrel::fix
