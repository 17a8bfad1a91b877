#include "fix/session_engine.h"

#include <spdlog/spdlog.h>

#include <climits>
#include <utility>

#include "fix/reports.h"

namespace kestrel::fix {
namespace {

constexpr Duration kAcknowledgmentInterval = 1s;
constexpr Duration kLogoutTimeout = 1s;  // Below QuickFIX's default LogoutTimeout of 2 s.
constexpr int kMaxLoggedRefusalsPerSecond = 100;
// Values of BusinessRejectReason (380).
constexpr const char* kUnsupportedMessageType = "3";
constexpr const char* kConditionallyRequiredFieldMissing = "5";

bool is_refusal(const Message& report) {
  return report.contains(Tag::kOrdRejReason) || report.contains(Tag::kCxlRejReason) ||
         get_field(report, Tag::kMassCancelResponse) == kMassCancelRejected ||
         report.contains(Tag::kBusinessRejectReason);
}

/// Returns the fields that a Reject and a BusinessMessageReject of `message` share.
Message make_reject(const char* type, const Message& message, const std::string& text) {
  Message reject = reverse_route(message);
  reject.insert({{Tag::kMsgType, type},
                 {Tag::kRefSeqNum, message.at(Tag::kMsgSeqNum)},
                 {Tag::kRefMsgType, get_field(message, Tag::kMsgType)},
                 {Tag::kText, text}});
  return reject;
}

std::string describe_low_number(int expected_number, int number) {
  return fmt::format("MsgSeqNum too low, expecting {} but received {}", expected_number, number);
}

}  // namespace

Result<> SessionEngine::check_logon(Database& database, const Logon& logon) {
  const SessionStore store{database, logon.credentials.username};
  if (!logon.is_reset && logon.sequence_number < store.get_next_inbound_number()) {
    return make_error("{}",
                      describe_low_number(store.get_next_inbound_number(), logon.sequence_number));
  }
  if (logon.next_expected_number > store.get_next_outbound_number()) {
    return make_error("NextExpectedMsgSeqNum (789) is {}; the next message to be sent is {}",
                      *logon.next_expected_number, store.get_next_outbound_number());
  }
  return {};
}

SessionEngine::SessionEngine(AdapterContext& context, const LogonCredentials& credentials,
                             SessionListener& listener, std::string& output)
    : context_{context},
      listener_{listener},
      credentials_{credentials},
      store_{context.database, credentials.username},
      sender_{context, store_, output},
      last_activity_time_{context.now.monotonic},
      test_request_serial_number_{context.now.wall.time_since_epoch() / 1us} {}

void SessionEngine::set_state(State state) {
  using enum MessageSender::State;
  state_ = state;
  sender_.set_state(state >= State::kDraining ? kClosed
                    : state == State::kActive ? kOpen
                                              : kQueuingReports);
}

void SessionEngine::accept_logon(const Logon& logon) {
  Message answer{{Tag::kMsgType, message_type::kLogon},
                 {Tag::kEncryptMethod, "0"},
                 {Tag::kHeartBtInt, std::to_string(logon.heartbeat_interval / 1s)}};
  if (logon.is_reset) {
    answer[Tag::kResetSeqNumFlag] = "Y";
    store_.reset_session(listener_.get_first_repeated_number());
    gap_queue_ = {};
    last_resend_ = {};
    void_test_request();
  }
  heartbeat_interval_ = logon.heartbeat_interval;
  acknowledgment_due_time_ = context_.now.monotonic + kAcknowledgmentInterval;
  listener_.on_fix_logon(logon);
  const int answer_number = store_.get_next_outbound_number();
  sender_.send_session_message(std::move(answer));
  possible_gap_end_number_ = answer_number > 1 ? std::optional{answer_number - 1} : std::nullopt;
  is_test_request_due_ |= logon.sequence_number > 1 || answer_number > 1;
  // A client's first Logon, or one that resets, expects the adapter's lowest MsgSeqNum.
  if (logon.sequence_number == 1 && state_ == State::kAwaitingAcceptance) {
    set_state(State::kActive);
  }
  if (logon.sequence_number == store_.get_next_inbound_number()) {
    store_.set_next_inbound_number(logon.sequence_number + 1);
  } else {
    queue_message(logon.sequence_number, /*is_resent=*/false, {});
  }
  if (logon.next_expected_number.value_or(answer_number) < answer_number) {
    start_resend(*logon.next_expected_number, answer_number);
  }
}

void SessionEngine::update_acceptance(const std::string& type) {
  if (state_ == State::kAwaitingAcceptance && !type.empty() && type != message_type::kLogout) {
    set_state(State::kActive);
  }
}

void SessionEngine::report_test_answer(const Message& fields, const InboundMessage& input) {
  if (!test_request_ || get_field(fields, Tag::kMsgType) != message_type::kHeartbeat ||
      get_field(fields, Tag::kTestReqId) != test_request_->id) {
    return;
  }
  if (const DecodedMessage decoded = decode_message(input);
      decoded.error.text.empty() &&
      has_accurate_sending_time(decoded.fields, input, context_.now)) {
    listener_.on_test_answer_seen(decoded.fields);
  }
}

void SessionEngine::on_message(const InboundMessage& input) {
  using namespace message_type;
  const DecodedMessage decoded = decode_message(input);
  const Message& message = decoded.fields;
  if (message.empty()) {  // FIX ignores a garbled message; the next one reveals the gap.
    return log_refusal("a garbled message was ignored: " + decoded.error.text);
  }
  const std::string type = get_field(message, Tag::kMsgType);
  const int number = get_number(message, Tag::kMsgSeqNum);
  // These act whatever their number.
  const bool is_immediate =
      type == kLogout || type == kResendRequest ||
      (type == kSequenceReset && get_field(message, Tag::kGapFillFlag) != "Y");
  update_acceptance(type);
  report_test_answer(message, input);
  if (state_ == State::kLoggingOut && (type == kLogon || !is_session_message(input.text))) {
    end_session("the client has sent a request after its Logout");
  } else if (get_field(message, Tag::kBeginString) != kBeginString) {
    end_session(fmt::format("BeginString (8) is not {}", kBeginString));
  } else if (number < 0 || number == INT_MAX) {  // A SequenceReset may have the number 0.
    end_session("MsgSeqNum (34) is missing or malformed");
  } else if (type == kLogon) {
    const Result<Logon> logon = parse_logon(input, context_.now, &credentials_);
    logon ? accept_logon(*logon) : end_session(logon.error().message);
  } else if (number > store_.get_next_inbound_number() && !is_immediate) {
    queue_message(number, get_field(message, Tag::kPossDupFlag) == "Y", input);
  } else if (check_message(decoded, input, is_immediate)) {
    dispatch_message(message, input);
  }
}

bool SessionEngine::check_message(const DecodedMessage& decoded, const InboundMessage& input,
                                  bool is_immediate) {
  using enum SessionRejectCode;
  const Message& message = decoded.fields;
  const auto end_with_reject = [&](const SessionError& error) {
    reject_message(message, error);
    end_session(error.text);
  };
  const int number = get_number(message, Tag::kMsgSeqNum);
  if (!decoded.error.text.empty()) {
    reject_message(message, decoded.error);
    if (test_request_ && get_field(message, Tag::kMsgType) == message_type::kHeartbeat) {
      test_request_->is_rejected = true;
    }
  } else if (!has_accurate_sending_time(message, input, context_.now)) {
    end_with_reject({"SendingTime accuracy problem", kSendingTimeProblem});
  } else if (message.at(Tag::kSenderCompId) != store_.get_username() ||
             message.at(Tag::kTargetCompId) != kAdapterCompId) {
    end_with_reject({"CompID problem", kCompIdProblem});
  } else if (is_immediate || number == store_.get_next_inbound_number()) {
    return true;
  } else if (get_field(message, Tag::kPossDupFlag) != "Y") {
    end_session(describe_low_number(store_.get_next_inbound_number(), number));
  } else if (message.at(Tag::kMsgType) == message_type::kSequenceReset) {
    // A repeated GapFill needs no OrigSendingTime.
  } else if (!message.contains(Tag::kOrigSendingTime)) {
    reject_message(message, {"Required tag missing", kRequiredTagMissing, Tag::kOrigSendingTime});
  } else if (truncate_to_seconds(message.at(Tag::kOrigSendingTime)) >
             message.at(Tag::kSendingTime)) {
    end_with_reject({"OrigSendingTime is after SendingTime", kSendingTimeProblem});
  }
  return false;
}

void SessionEngine::dispatch_message(const Message& message, const InboundMessage& input) {
  using namespace message_type;
  const std::string& type = message.at(Tag::kMsgType);
  if (type == kSequenceReset) {
    return on_sequence_reset(message);
  }
  const int number = get_number(message, Tag::kMsgSeqNum);
  const bool is_in_sequence = number == store_.get_next_inbound_number();
  if (type == kResendRequest) {
    return on_resend_request(message, input.read_time);
  }
  count_message(message);
  if (type == kHeartbeat) {
    if (test_request_ && get_field(message, Tag::kTestReqId) == test_request_->id) {
      store_.acknowledge_messages(std::exchange(test_request_, {})->number);
      possible_gap_end_number_.reset();
      listener_.on_test_request_answered(number);
    }
    listener_.on_heartbeat(message);
  } else if (type == kTestRequest) {
    if (!input.is_answered) {
      send_heartbeat(message.at(Tag::kTestReqId));
    }
  } else if (type == kLogout) {
    // The answer to a TestRequest would be out of sequence too.
    logout_deadline_ = context_.now.monotonic + (is_in_sequence ? kLogoutTimeout : 0s);
    set_state(state_ == State::kDraining ? State::kEnded : State::kLoggingOut);
  } else if (type == kReject) {
    log_refusal(fmt::format("the client has rejected message {}: {}", message.at(Tag::kRefSeqNum),
                            get_field(message, Tag::kText)));
    if (test_request_ && get_number(message, Tag::kRefSeqNum) == test_request_->number) {
      test_request_->is_rejected = true;
    }
  } else {
    on_request(message, input);
  }
}

void SessionEngine::on_request(const Message& request, const InboundMessage& input) {
  using namespace message_type;
  const std::string& type = request.at(Tag::kMsgType);
  const bool names_order = type == kNewOrderSingle || type == kOrderCancelRequest ||
                           type == kOrderCancelReplaceRequest || type == kOrderStatusRequest;
  if (names_order ? request.contains(Tag::kSymbol) : type == kOrderMassCancelRequest) {
    context_.request_count.add();
    const Duration max_wait_duration = context_.now.monotonic - input.min_receive_time;
    return listener_.on_fix_request(request, context_.now.wall - max_wait_duration);
  }
  Message reject = make_reject(
      kBusinessMessageReject, request,
      names_order ? "Conditionally Required Field Missing (55)" : "Unsupported Message Type");
  reject[Tag::kBusinessRejectReason] =
      names_order ? kConditionallyRequiredFieldMissing : kUnsupportedMessageType;
  reject[Tag::kBusinessRejectRefId] = get_field(request, Tag::kClOrdId);
  send_report(reject);
}

void SessionEngine::on_resend_request(const Message& request, MonotonicTime read_time) {
  constexpr auto kCode = SessionRejectCode::kIncorrectValue;
  const int next_number = store_.get_next_outbound_number();
  const int begin_number = get_number(request, Tag::kBeginSeqNo);
  const int end_field = get_number(request, Tag::kEndSeqNo);
  const int first_number = std::max(begin_number, 1);
  const int end_number = end_field == 0 ? INT_MAX : end_field;
  if (begin_number < 0 || begin_number > next_number) {
    return reject_message(request, {fmt::format("The next message to be sent is {}", next_number),
                                    kCode, Tag::kBeginSeqNo});
  }
  if (end_number < first_number) {
    return reject_message(request, {"EndSeqNo is below BeginSeqNo", kCode, Tag::kEndSeqNo});
  }
  count_message(request);
  // Some clients repeat their request for each message that they receive ahead of the gap.
  const bool is_answered = read_time <= last_resend_.start_time &&
                           first_number >= last_resend_.first_number &&
                           end_number <= last_resend_.end_number;
  if (!is_answered && first_number < next_number && state_ != State::kDraining) {
    start_resend(first_number, end_number);
  }
}

void SessionEngine::start_resend(int first_number, int end_number) {
  last_resend_ = {first_number, end_number, context_.now.monotonic};
  if (end_number >= possible_gap_end_number_) {
    possible_gap_end_number_.reset();
  }
  // A GapFill can cover the outstanding one. Its answer would also precede the resent reports.
  test_request_.reset();
  is_test_request_due_ = true;
  store_.withdraw_acknowledgment(first_number);
  sender_.start_resend(first_number, std::min(end_number, store_.get_next_outbound_number() - 1));
}

void SessionEngine::on_sequence_reset(const Message& message) {
  const int new_number = get_number(message, Tag::kNewSeqNo);
  const int expected_number = store_.get_next_inbound_number();
  if (new_number < expected_number) {
    reject_message(message, {fmt::format("NewSeqNo (36) is below {}", expected_number),
                             SessionRejectCode::kIncorrectValue});
  } else if (new_number > expected_number) {
    void_test_request();  // The skipped messages may include its answer.
  }
  store_.set_next_inbound_number(std::max(new_number, expected_number));
}

void SessionEngine::queue_message(int number, bool is_resent, InboundMessage input) {
  const int expected_number = store_.get_next_inbound_number();
  if (gap_queue_.push_message(number, expected_number, is_resent, std::move(input))) {
    sender_.send_session_message({{Tag::kMsgType, message_type::kResendRequest},
                                  {Tag::kBeginSeqNo, std::to_string(expected_number)},
                                  {Tag::kEndSeqNo, "0"}});
  }
}

bool SessionEngine::pop_queued_message(InboundMessage& input) {
  while (gap_queue_.pop_message(store_.get_next_inbound_number(), input)) {
    if (!input.text.empty()) {
      return true;
    }
    store_.set_next_inbound_number(store_.get_next_inbound_number() + 1);
  }
  return false;
}

void SessionEngine::on_held_message(InboundMessage& input) {
  if (state_ != State::kAwaitingAcceptance && !is_session_message(input.text)) {
    return;
  }
  const Message message = parse_message(input.text);
  const std::string type = get_field(message, Tag::kMsgType);
  const std::string test_request_id = get_field(message, Tag::kTestReqId);
  update_acceptance(type);
  report_test_answer(message, input);
  if (type == message_type::kTestRequest && !test_request_id.empty() &&
      !std::exchange(input.is_answered, true)) {
    send_heartbeat(test_request_id);
  }
}

void SessionEngine::count_message(const Message& message) {
  if (const int number = get_number(message, Tag::kMsgSeqNum);
      number == store_.get_next_inbound_number()) {
    store_.set_next_inbound_number(number + 1);
  }
}

void SessionEngine::reject_message(const Message& message, const SessionError& error) {
  Message reject = make_reject(message_type::kReject, message, error.text);
  reject[Tag::kSessionRejectReason] = format_enum(error.code);
  reject[Tag::kRefTagId] = error.tag == kNoTag ? "" : format_enum(error.tag);
  log_refusal(fmt::format("message {} was rejected: {}{}", message.at(Tag::kMsgSeqNum), error.text,
                          error.tag == kNoTag ? "" : ": " + describe_tag(error.tag)));
  count_message(message);
  sender_.send_session_message(std::move(reject));
}

void SessionEngine::send_report(const Message& report) {
  if (is_refusal(report) && !report.contains(Tag::kCopyMsgIndicator)) {
    log_refusal(
        fmt::format("ClOrdID {:.64} was refused: {}",
                    get_field(report, Tag::kClOrdId, get_field(report, Tag::kBusinessRejectRefId)),
                    get_field(report, Tag::kText)));
  }
  sender_.send_report(report);
}

void SessionEngine::process_slice() {
  sender_.send_slice();
  if (store_.may_have_expired_messages()) {
    store_.delete_expired_messages();
  }
}

void SessionEngine::on_poll() {
  if (state_ >= State::kDraining) {
    return;
  }
  const MonotonicTime now = context_.now.monotonic;
  const Duration silence_limit = get_silence_limit();
  if (now - last_activity_time_ >= 2 * silence_limit) {
    return log_out(fmt::format("the client has sent nothing for {} ms", 2 * silence_limit / 1ms));
  }
  if (sender_.is_resending()) {
    return;
  }
  const bool needs_acknowledgment = store_.has_unacknowledged_reports();
  if (!std::exchange(had_unacknowledged_reports_, needs_acknowledgment)) {
    acknowledgment_due_time_ = now + kAcknowledgmentInterval;
  }
  if (state_ == State::kLoggingOut && (!needs_acknowledgment || now >= logout_deadline_)) {
    spdlog::info("login {} is logged out: the client has sent a Logout", store_.get_username());
    sender_.send_session_message({{Tag::kMsgType, message_type::kLogout}});
    return set_state(State::kEnded);
  }
  if (test_request_ && test_request_->is_rejected && now >= test_request_->retry_time) {
    void_test_request();
  }
  if (!test_request_ && (is_test_request_due_ || now - last_activity_time_ >= silence_limit ||
                         (needs_acknowledgment &&
                          (state_ == State::kLoggingOut || now >= acknowledgment_due_time_)))) {
    send_test_request();
  } else if (now - sender_.get_last_output_time() >= heartbeat_interval_) {
    send_heartbeat("");
  }
}

MonotonicTime SessionEngine::get_poll_deadline() const {
  if (state_ != State::kActive ||
      (test_request_ ? test_request_->is_rejected : is_test_request_due_)) {
    return context_.now.monotonic;
  }
  const bool is_acknowledgment_due = !test_request_ && store_.has_unacknowledged_reports();
  return std::min({sender_.get_last_output_time() + heartbeat_interval_,
                   last_activity_time_ + get_silence_limit() * (test_request_ ? 2 : 1),
                   is_acknowledgment_due ? acknowledgment_due_time_ : MonotonicTime::max()});
}

void SessionEngine::send_heartbeat(const std::string& test_request_id) {
  sender_.send_session_message(
      {{Tag::kMsgType, message_type::kHeartbeat}, {Tag::kTestReqId, test_request_id}});
}

void SessionEngine::send_test_request() {
  test_request_ = {std::to_string(++test_request_serial_number_), store_.get_next_outbound_number(),
                   context_.now.monotonic + kAcknowledgmentInterval};
  is_test_request_due_ = false;
  acknowledgment_due_time_ = context_.now.monotonic + kAcknowledgmentInterval;
  sender_.send_session_message(
      {{Tag::kMsgType, message_type::kTestRequest}, {Tag::kTestReqId, test_request_->id}});
  listener_.on_test_request_sent();
}

void SessionEngine::void_test_request() {
  is_test_request_due_ |= std::exchange(test_request_, {}).has_value();
}

void SessionEngine::log_out(const std::string& reason) {
  if (state_ >= State::kDraining) {
    return;
  }
  spdlog::info("login {} is logged out: {:.200}", store_.get_username(), reason);
  // A QuickFIX initiator counts a Logout that is ahead of sequence, and so skips a message.
  if (!sender_.is_resending() && !possible_gap_end_number_) {
    sender_.send_session_message({{Tag::kMsgType, message_type::kLogout}, {Tag::kText, reason}});
  }
  end_output();
}

void SessionEngine::end_session(const std::string& reason) {
  log_out(reason);
  set_state(State::kEnded);
}

void SessionEngine::log_refusal(const std::string& cause) {
  context_.refusal_count.add();
  if (context_.now.monotonic >= log_interval_end_) {
    log_interval_end_ = context_.now.monotonic + 1s;
    logged_refusal_count_ = 0;
  }
  if (++logged_refusal_count_ <= kMaxLoggedRefusalsPerSecond) {
    spdlog::info("login {}: {:.300}", store_.get_username(), cause);
  }
}

}  // namespace kestrel::fix
