#include "gateway/session/session.h"

#include <concepts>
#include <utility>

#include "gateway/session/request_decoder.h"

namespace kestrel::gateway {
namespace {

/// A replay continues while the backlog is smaller.
constexpr std::size_t kMaxReplayBacklogBytes = 64 << 10;
/// Four for each account of the largest login.
constexpr std::size_t kMaxDeferredQueryCount = 1024;
constexpr const char* kDayChangeDuringRestatementText =
    "the trading day changed during the restatement";

void add_conditions(const ClientReport& report, auto& message) {
  const ExecutionPolicy policy = report.policy;
  message.cross = ouch::get_cross_code(policy.get_cross());
  message.minimum_quantity = report.minimum_quantity;
  if (policy.is_post_only()) {
    message.post_only = ouch::kPostOnly;
  }
  if (policy.is_market()) {
    message.price =
        policy.get_cross() == CrossType::kNone ? ouch::kMarketPrice : ouch::kCrossMarketPrice;
  }
}

/// Fills the fields that Accepted and Replaced share.
template <typename Message>
Message make_order_message(const ClientReport& report) {
  Message message{.timestamp = ouch::to_timestamp(report.time),
                  .order_id = report.order_id,
                  .side = report.side,
                  .quantity = report.quantity,
                  .symbol = report.symbol,
                  .price = to_underlying(report.price),
                  .time_in_force = report.policy.get_time_in_force(),
                  .display = report.attributes.display,
                  .order_reference = report.reference,
                  .capacity = report.attributes.capacity,
                  .state = report.quantity > 0 ? ouch::OrderState::kLive : ouch::OrderState::kDead,
                  .client_order_id = report.attributes.client_order_id,
                  .account_index = report.account_index};
  if (!report.policy.is_plain() || report.minimum_quantity != 0) [[unlikely]] {
    add_conditions(report, message);
  }
  if constexpr (std::same_as<Message, ouch::Replaced>) {
    message.original_order_id = report.original_order_id;
  } else {
    message.is_restated = report.is_restated;
    message.executed_quantity = report.executed_quantity;
    message.commit_time = report.commit_time.time_since_epoch().count();
  }
  return message;
}

ouch::Executed make_executed(const ClientReport& report) {
  ouch::Executed message{.timestamp = ouch::to_timestamp(report.time),
                         .order_id = report.order_id,
                         .quantity = report.quantity,
                         .price = to_underlying(report.price),
                         .match_number = MatchNumber{report.reference},
                         .account_index = report.account_index,
                         .is_restated = report.is_restated,
                         .is_of_current_day = report.is_of_current_day};
  message.set_sided_liquidity(static_cast<Liquidity>(report.code));
  if (report.is_restated && report.side != Side{}) [[unlikely]] {
    message.order_side = report.side;
    message.order_symbol = report.symbol;
    message.execution_day = report.execution_day;
    message.cursor_generation = report.cursor_generation;
    message.execution_time = report.time.time_since_epoch().count();
    if (report.account_epoch != Epoch{}) {
      message.account_epoch = report.account_epoch;
    }
  }
  return message;
}

ouch::BrokenTrade make_broken_trade(const ClientReport& report) {
  return {.timestamp = ouch::to_timestamp(report.time),
          .order_id = report.order_id,
          .match_number = MatchNumber{report.reference},
          .account_index = report.account_index,
          .is_restated = report.is_restated,
          .is_of_current_day = report.is_of_current_day,
          .side = report.side,
          .symbol = report.symbol,
          .broken_quantity = report.quantity,
          .broken_price = to_underlying(report.price),
          .sided_liquidity = static_cast<Liquidity>(report.code),
          .cursor_generation =
              report.is_restated ? std::optional{report.cursor_generation} : std::nullopt};
}

ouch::Canceled make_canceled(const ClientReport& report) {
  return {ouch::to_timestamp(report.time), report.order_id, report.quantity,
          static_cast<CancelReason>(report.code), report.account_index};
}

ouch::Rejected make_rejected(const ClientReport& report) {
  ouch::Rejected message{ouch::to_timestamp(report.time), report.order_id,
                         static_cast<RejectReason>(report.code), report.attributes.client_order_id,
                         report.account_index};
  if (message.reason == RejectReason::kInsufficientBalance) {
    message.stream_sequence = Sequence{report.reference};
  }
  return message;
}

ouch::MassCancelResponse make_mass_cancel_response(const ClientReport& report) {
  return {.timestamp = ouch::to_timestamp(report.time),
          .order_id = report.order_id,
          .firm = report.firm,
          .symbol = report.symbol,
          .account_index = report.account_index,
          .side_filter = report.side == Side{} ? std::nullopt : std::optional{report.side}};
}

}  // namespace

Session::Session(const SessionContext& context, soup::SessionName session_name,
                 const Credential& credential)
    : reports{context.window_bytes, context.report_memory},
      name{session_name},
      username{credential.username},
      cancel_on_disconnect_{credential.cancel_on_disconnect},
      context_{context} {}

inline void Session::send_report(const auto& report) {
  mark_dirty();
  const std::size_t byte_count = reports.append_report(report);
  if constexpr (requires { report.is_restated; }) {
    if (report.is_restated) [[unlikely]] {
      reports.exempt_restated_bytes(byte_count);
    }
  } else if constexpr (std::same_as<decltype(report), const ouch::Canceled&>) {
    reports.exempt_bytes(byte_count);  // One command can cancel a whole book.
  }
}

void Session::start(const LoginTerms& terms, const AccountIndexSet& excluded_indexes) {
  terms_ = terms;
  day_.on_login(context_.day.get_number());
  report_event(ouch::EventCode::kStartOfDay);
  report_event(context_.day.get_rules().event_code);
  open_accounts(excluded_indexes);
}

// An account that is bound after Login Accepted has no later point from which its orders are known
// to follow the other login.
ConflictAction Session::on_login_conflict(std::uint8_t account_index) {
  if (is_accepted_ || state != SessionState::kOpen) {
    return ConflictAction::kYieldAccount;
  }
  slots_[account_index].has_login_conflict = true;
  if (has_client_left_) {
    return ConflictAction::kApplyReductions;
  }
  return context_.transport.has_peer_closed(*connection_id) ? ConflictAction::kAwaitDisconnect
                                                            : ConflictAction::kTakeAccount;
}

// A plain client may take the first packet for the answer to its login.
void Session::on_login_decided(const std::optional<soup::Grant>& grant) {
  --pending_grant_count_;
  if (grant && terms_.numbering.run != 0 && !is_accepted_) {
    soup::Grant named_grant = *grant;
    named_grant.login_generation =
        context_.reference_data.find_login(username)->creation_generation;
    soup::append_debug(grant_packets_, soup::encode_grant(named_grant));
  }
  mark_dirty();
}

void Session::accept_login(ByteBuffer& output, std::uint64_t sequence_number) {
  is_accepted_ = true;
  for (Slot& slot : slots_) {
    slot.has_login_conflict = false;
  }
  append_bytes(output, std::exchange(grant_packets_, {}));
  soup::append_login_accepted(output, {name, sequence_number});
}

void Session::append_end_of_session(ByteBuffer& output) const {
  if (is_login_disabled_ && terms_.numbering.run != 0) {
    soup::append_debug(output, soup::kLoginDisabledText);
  }
  soup::append_packet(output, soup::PacketType::kEndOfSession);
}

void Session::on_resume(InputPosition input_position) {
  terms_.input_position = input_position;
  has_client_left_ = false;
  may_have_unread_resends_ = true;
}

void Session::reject_request(const auto& request, RejectReason reason) {
  ClientReport report{.type = ReportType::kRejected,
                      .account_index = request.account_index,
                      .code = to_underlying(reason),
                      .time = context_.now.wall,
                      .attributes = {ouch::kBlankClientOrderId}};
  if constexpr (requires { request.order_id; }) {
    report.order_id = request.order_id;
  }
  if constexpr (requires { request.client_order_id; }) {
    report.attributes.client_order_id = request.client_order_id;
  }
  record_reject(report);
  send_report(make_rejected(report));
}

// A request for an account that the login lacks counts for its first account.
[[gnu::noinline]] void Session::record_reject(const ClientReport& report) {
  if (!account_ids_.empty()) {
    const AccountId account_id =
        account_ids_[report.account_index < account_ids_.size() ? report.account_index : 0];
    const auto moves = context_.reference_data.get_firm_history().get_moves(account_id);
    context_.rejects.add_reject(
        account_id,
        {report.time, report.order_id, report.quantity, report.price,
         static_cast<RejectReason>(report.code), report.side, report.policy, report.symbol,
         username, report.attributes.client_order_id, static_cast<std::uint32_t>(moves.size())});
  }
}

// A reject would be wrong for a resend, and after the start of day it would name a new order.
void Session::refuse_previous_day_request(const Slot& slot, const auto& request) {
  if (day_.is_start_due() && request.order_id > slot.max_previous_day_id) {
    reject_request(request, RejectReason::kMarketClosed);
  } else {
    end_previous_day_input();  // The start of day tells the client not to resend.
    abort("the trading day changed while requests were unread");
  }
}

inline Account& Session::get_account(std::size_t account_index) const {
  void* const memory = account_array_.find_memory(account_index);
  return memory != nullptr ? *static_cast<Account*>(memory) : *slots_[account_index].account;
}

template <typename Request>
void Session::dispatch_request(const Request& request) {
  constexpr bool kIsQuery = std::same_as<Request, ouch::AccountQuery>;
  if constexpr (kIsQuery) {
    omits_breaks_ = request.is_restated ? !request.reports_breaks : omits_breaks_;
  }
  if (mode_ == RecoveryMode::kUndecided) [[unlikely]] {
    if constexpr (kIsQuery) {
      select_mode(request.is_restated ? RecoveryMode::kCursor : RecoveryMode::kPlain);
    } else {
      select_mode(RecoveryMode::kPlain);
    }
  }
  if (request.account_index >= slots_.size()) [[unlikely]] {
    if (request.account_index < context_.reference_data.find_login(username)->account_ids.size()) {
      open_accounts();
    }
    if (request.account_index >= slots_.size()) {
      if constexpr (!kIsQuery) {
        record_unbound_id(request.account_index, convert_request(request));
      }
      // The account's binding may be among the missing events.
      return reject_request(request, context_.accounts.has_stream_gap()
                                         ? RejectReason::kStreamGap
                                         : RejectReason::kAccountNotAuthorized);
    }
  }
  Slot& slot = slots_[request.account_index];
  if constexpr (kIsQuery) {
    dispatch_query(slot, request);
  } else {
    ClientRequest converted = convert_request(request);
    if (converted.type < RequestType::kCancel) {
      if (!is_accepted_ && slot.has_login_conflict) [[unlikely]] {
        converted.refuse_order();
      }
      if (day_.has_previous_input()) [[unlikely]] {
        return refuse_previous_day_request(slot, request);
      }
      if constexpr (requires { request.expected_day; }) {
        if (request.expected_day != 0 && request.expected_day != context_.day.get_number())
            [[unlikely]] {
          return reject_request(request, RejectReason::kMarketClosed);
        }
      }
    }
    if (mode_ == RecoveryMode::kPlain && converted.type < RequestType::kCancel &&
        converted.order_id <= slot.max_resent_id && converted.order_id != OrderId{}) [[unlikely]] {
      slot.recovery->on_request(converted, context_.now.wall);
      flush_recovery(slot);
    }
    if (has_moved_account_ && slot.is_move_due && converted.type >= RequestType::kCancel)
        [[unlikely]] {
      report_move(slot);
    }
    context_.accounts.submit_request(get_account(request.account_index), converted);
  }
}

void Session::dispatch_query(Slot& slot, const ouch::AccountQuery& query) {
  // An answer can force the start of day, after which no unread order can be rejected.
  if (day_.has_previous_input() && day_.is_start_due() && !query.is_restated &&
      deferred_queries_.size() < kMaxDeferredQueryCount) {
    return deferred_queries_.push_back(query);
  }
  submit_deferred_queries();
  if (query.is_restated && !query.unsupported_option && slot.recovery) {
    if ((query.execution_cursor || query.is_of_current_day) &&
        slot.recovery->has_replayed_executions()) {
      // The client would count them twice. It discards a restatement that has no end marker.
      return abort("a query with an ExecutionCursor must be the first packet after the login");
    }
    abort_if_deferred(slot);
    if (slot.recovery->is_finished()) {
      discard_recovery(slot);
    } else {
      slot.recovery->suspend_replay();  // It filters the rejects of resends until kReplayed.
      flush_recovery(slot);
    }
  }
  context_.accounts.submit_query(*slot.account, *this, query);
}

void Session::submit_deferred_queries() {
  for (const ouch::AccountQuery& query : std::exchange(deferred_queries_, {})) {
    context_.accounts.submit_query(*slots_[query.account_index].account, *this, query);
  }
}

ouch::DecodeResult<> Session::on_request(Bytes message) {
  if (state != SessionState::kOpen) [[unlikely]] {
    return {};
  }
  return ouch::decode_request(message, [this](const auto& request) { dispatch_request(request); });
}

void Session::on_debug_packet(std::string_view text) {
  const auto packet = soup::decode_label(text);
  if (packet && packet->account_index < slots_.size() && !slots_[packet->account_index].is_moved) {
    OrderLabel label{.is_for_cancel = packet->is_for_cancel,
                     .username = username,
                     .account_id = account_ids_[packet->account_index],
                     .order_id = packet->order_id,
                     .target_quantity = packet->target_quantity};
    std::ranges::copy(packet->text, label.text.begin());
    context_.accounts.submit_label(get_account(packet->account_index), label);
  }
}

void Session::on_heartbeat() {
  may_have_unread_resends_ = false;
  select_mode(RecoveryMode::kPlain);
  for (Slot& slot : slots_) {
    if (slot.is_move_due && state == SessionState::kOpen) {
      report_move(slot);
    }
  }
}

// The client may have logged in elsewhere, and been told there that its requests are dead. A
// takeover that completes after that one must not revive them.
void Session::on_disconnect() {
  if (std::exchange(has_client_left_, true)) {
    return;
  }
  submit_deferred_queries();
  for (const Slot& slot : slots_) {
    if (cancel_on_disconnect_ || !context_.accounts.is_active(*slot.account)) {
      context_.accounts.reject_held_requests(*slot.account);
    }
    if (!context_.accounts.is_active(*slot.account)) {
      context_.accounts.on_client_detached(*slot.account);
    }
    if (cancel_on_disconnect_) {
      context_.accounts.cancel_all_orders(*slot.account);
    }
  }
}

void Session::on_login_disabled() {
  is_login_disabled_ = true;
  reject_held_orders();
  request_close(SessionState::kEnding);
}

void Session::reject_held_orders() {
  for (const Slot& slot : slots_) {
    context_.accounts.reject_held_requests(*slot.account);
  }
}

void Session::on_market_changed(const StreamEvent& event) {
  const auto market = event.get_body<MarketState>();
  report_day_start();
  if (!is_day_start(event)) {
    return report_event(get_phase_rules(market.phase).event_code);
  }
  if (!day_.on_market_open(market.day_number)) {
    return abort("this gateway skipped a trading day");  // A rejoin has only the newest open.
  }
  if (connection_id && may_have_unread_resends_) {
    abort("the trading day changed directly after a resume");
  }
  for (Slot& slot : slots_) {
    slot.max_previous_day_id =
        std::max({context_.accounts.take_max_received_id(*slot.account),
                  std::exchange(slot.max_unbound_id, {}), slot.max_resent_id});
    if (slot.recovery && slot.recovery->has_withheld_reports()) {
      abort(kDayChangeDuringRestatementText);
    } else if (slot.recovery) {
      slot.recovery->on_day_start();
      flush_recovery(slot);
    }
  }
  max_unbound_ids_.clear();
  try_report_day_start();
}

void Session::end_previous_day_input() {
  day_.set_previous_input(false);
  try_report_day_start();
  submit_deferred_queries();
}

void Session::try_report_day_start() {
  if (!day_.has_previous_input() && std::ranges::none_of(slots_, [this](const Slot& slot) {
        return context_.accounts.has_previous_day_orders(*slot.account);
      })) {
    report_day_start();
  }
}

void Session::report_day_start() {
  if (day_.is_start_due()) {
    day_.on_start_reported(reports.get_next_sequence_number());
    report_event(ouch::EventCode::kStartOfDay);
    if (!connection_id) {
      request_close(SessionState::kAborted);  // A resume at the next report would skip the event.
    }
  }
}

void Session::report_status(ouch::TradingStatus status) {
  status.timestamp = ouch::to_timestamp(context_.now.wall);
  send_report(status);
}

void Session::report_event(std::optional<ouch::EventCode> event_code) {
  if (event_code) {
    send_report(ouch::SystemEvent{ouch::to_timestamp(context_.now.wall), *event_code});
  }
}

bool Session::has_unanswered_requests() const {
  return std::ranges::any_of(slots_, [this](const Slot& slot) {
    return context_.accounts.has_unanswered_requests(*slot.account);
  });
}

void Session::close_accounts() {
  for (const Slot& slot : slots_) {
    context_.accounts.close_account(*slot.account);
  }
}

void Session::request_close(SessionState closing_state) {
  state = std::max(state, closing_state);
  reports.end_restatement();
  mark_dirty();
}

void Session::abort(const char* cause) {
  abort_cause_ = cause;
  request_close(SessionState::kAborted);
}

void Session::on_report(const ClientReport& report) {
  if (recovering_count_ == 0 || !withhold_report(report)) [[likely]] {
    encode_report(report);
  }
}

inline void Session::encode_report(const ClientReport& report) {
  if (has_report_gap_ && report.type != ReportType::kRejected) [[unlikely]] {
    return;
  }
  switch (report.type) {
    case ReportType::kAccepted:
      return send_report(make_order_message<ouch::Accepted>(report));
    case ReportType::kReplaced:
      return send_report(make_order_message<ouch::Replaced>(report));
    case ReportType::kModified:
      return send_report(ouch::Modified{ouch::to_timestamp(report.time), report.order_id,
                                        report.side, report.quantity, report.account_index});
    case ReportType::kExecuted:
      return send_report(make_executed(report));
    case ReportType::kBroken:
      return report_break(report);
    case ReportType::kCanceled:
      return send_report(make_canceled(report));
    case ReportType::kRejected:
      record_reject(report);
      return send_report(make_rejected(report));
    case ReportType::kMassCanceled:
      return send_report(make_mass_cancel_response(report));
    case ReportType::kMoved:
      return on_account_moved(report.account_index);
    case ReportType::kAborted:
      has_report_gap_ = true;
      return request_close(SessionState::kAborted);
    case ReportType::kChanged:
      return mark_dirty();
    case ReportType::kFenced:
    case ReportType::kReplayed:
      return;
  }
}

// A cursor that misses a break would restate an execution twice. The next end marker corrects it.
[[gnu::noinline]] void Session::report_break(const ClientReport& report) {
  if (!omits_breaks_) {
    send_report(make_broken_trade(report));
  } else if (!report.is_restated) {
    has_report_gap_ = true;
    abort("a trade was broken, and the query with Restated lacked the option BrokenTrades");
  }
}

void Session::on_query_answer(ouch::AccountQueryResponse answer) {
  // Only a moved account answers before its replay has finished.
  if (Slot& slot = slots_[answer.account_index]; slot.recovery && !slot.recovery->is_finished()) {
    on_replay_report(slot, {.type = ReportType::kMoved});
  }
  answer.has_cancel_on_disconnect = cancel_on_disconnect_ && answer.trading_day != 0;
  if (answer.trading_day != 0) {
    report_day_start();  // A client counts the days from its last answer.
  }
  // The restatement of an aborted session may be incomplete, so it must get no end marker.
  if (state != SessionState::kAborted) {
    send_report(answer);
  }
}

bool Session::request_output_capacity(std::uint8_t account_index) {
  if (reports.get_backlog_size() < kMaxReplayBacklogBytes) {
    return true;
  }
  if (std::ranges::find(waiting_indexes_, account_index) == waiting_indexes_.end()) {
    waiting_indexes_.push_back(account_index);
  }
  return false;
}

void Session::continue_replays() {
  if (reports.get_backlog_size() < kMaxReplayBacklogBytes) {
    for (const std::uint8_t index : std::exchange(waiting_indexes_, {})) {
      context_.accounts.continue_replay(*slots_[index].account);
    }
  }
}

void Session::record_unbound_id(std::size_t account_index, const ClientRequest& request) {
  if (request.type < RequestType::kCancel && request.order_id <= kMaxSparseOrderId &&
      !day_.is_start_due() && !day_.has_previous_input()) {
    OrderId& max_id = max_unbound_ids_[account_index];
    max_id = std::max(max_id, request.order_id);
  }
}

void Session::open_accounts(const AccountIndexSet& excluded_indexes) {
  const Login& login = *context_.reference_data.find_login(username);
  const std::size_t account_count = terms_.expected_epoch == Epoch{} ? login.account_ids.size() : 1;
  if (slots_.empty()) {
    account_array_ = AccountArray{account_count};
  }
  for (std::size_t index = slots_.size(); index < account_count; ++index) {
    Slot& slot = slots_.emplace_back();
    if (mode_ != RecoveryMode::kCursor) {
      slot.recovery = std::make_unique<PlainRecovery>();
      slot.max_resent_id = slot.recovery->get_max_resent_id();
      ++recovering_count_;
    }
    const AccountId account_id = login.account_ids[index];
    account_ids_.push_back(account_id);
    const auto account_index = static_cast<std::uint8_t>(index);
    if (excluded_indexes[index]) {
      slot.account = &context_.accounts.open_moved_account(account_id, {this, account_index});
    } else {
      ++pending_grant_count_;
      slot.account = &context_.accounts.open_account(account_id, *this, account_index,
                                                     cancel_on_disconnect_, terms_);
    }
    if (const auto entry = max_unbound_ids_.extract(index)) {
      slot.max_unbound_id = entry.mapped();
      context_.accounts.mark_order_id_used(*slot.account, entry.mapped());
    }
    if (mode_ != RecoveryMode::kUndecided) {
      context_.accounts.replay_day(*slot.account, *this, mode_ == RecoveryMode::kCursor);
    }
  }
}

void Session::on_account_moved(std::size_t account_index) {
  Slot& slot = slots_[account_index];
  has_moved_account_ = true;
  if (!std::exchange(slot.is_moved, true)) {
    slot.is_move_due = true;
  }
  if (std::ranges::all_of(slots_, &Slot::is_moved)) {
    request_close(SessionState::kEnding);
  }
}

// It waits for a heartbeat or a cancel, because End of Session normally follows a move at once.
void Session::report_move(Slot& slot) {
  if (reports_moves_) {
    slot.is_move_due = false;
    reject_request(
        ouch::AccountQuery{.account_index = static_cast<std::uint8_t>(&slot - slots_.data())},
        RejectReason::kStaleEpoch);
  }
}

void Session::select_mode(RecoveryMode mode) {
  if (mode_ != RecoveryMode::kUndecided) {
    return;
  }
  mode_ = mode;
  for (Slot& slot : slots_) {
    if (mode == RecoveryMode::kCursor) {
      abort_if_deferred(slot);
      discard_recovery(slot);
    }
    context_.accounts.replay_day(*slot.account, *this, mode == RecoveryMode::kCursor);
  }
}

bool Session::withhold_report(const ClientReport& report) {
  Slot& slot = slots_[report.account_index];
  if (!slot.recovery || slot.recovery->is_finished()) {
    return false;
  }
  if (report.type >= ReportType::kMoved) {
    on_replay_report(slot, report);
    return false;
  }
  if (report.type == ReportType::kRejected) {
    const ClientRequest* const request = slot.recovery->find_unfenced_request(report.order_id);
    if (request != nullptr && context_.accounts.is_new_request(*slot.account, *request)) {
      slot.recovery->erase_request(report.order_id);  // Another engine may be down for long.
      return false;
    }
  }
  const bool is_withheld = slot.recovery->withhold_report(report);
  if (is_withheld && report.type != ReportType::kRejected && day_.is_start_due()) {
    abort(kDayChangeDuringRestatementText);  // The report would follow the start of day.
  }
  flush_recovery(slot);
  return is_withheld;
}

void Session::on_replay_report(Slot& slot, const ClientReport& report) {
  if (report.type == ReportType::kFenced) {
    slot.recovery->on_fenced(report.order_id, /*is_lower_bound=*/report.code != 0);
  } else if (report.type == ReportType::kReplayed) {
    if (slot.recovery->is_suspended()) {
      return discard_recovery(slot);  // The Restated query's end marker resolves the resends.
    }
    slot.recovery->finish_replay(/*is_complete=*/report.code == 0, context_.now.wall);
    --recovering_count_;
  } else if (report.type == ReportType::kMoved) {
    slot.recovery->on_account_moved();
  }
  flush_recovery(slot);
}

void Session::flush_recovery(Slot& slot) {
  slot.max_resent_id = slot.recovery->get_max_resent_id();
  for (ClientReport& report : slot.recovery->take_reports()) {
    const std::size_t backlog_size = reports.get_backlog_size();
    report.account_index = static_cast<std::uint8_t>(&slot - slots_.data());
    encode_report(report);
    if (!report.is_restated && report.type != ReportType::kCanceled) {  // Those are exempt anyway.
      reports.exempt_bytes(reports.get_backlog_size() - backlog_size);  // It had no time to read.
    }
  }
  if (slot.recovery->is_overflowing()) {
    abort("more than 65536 resends, or rejects that wait for a fence, are of one account");
  }
}

// A client that sends a Restated query would apply the live reports to quantities that reflect
// them.
void Session::abort_if_deferred(const Slot& slot) {
  if (slot.recovery->has_deferred_orders()) {
    abort("too many reports preceded the query with Restated");
  }
}

void Session::discard_recovery(Slot& slot) {
  recovering_count_ -= slot.recovery->is_finished() ? 0 : 1;
  slot.recovery->suspend_replay();
  flush_recovery(slot);
  slot.recovery.reset();
  slot.max_resent_id = {};
}

}  // namespace kestrel::gateway
