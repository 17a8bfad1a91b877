#include "simulation/fix_initiator.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <utility>

#include "core/decimal.h"
#include "fix/database.h"
#include "fix/reports.h"
#include "simulation/fix_adapter_host.h"

namespace kestrel::simulation {

using fix::get_field;
using fix::get_number;
using fix::Message;
using fix::Tag;
using namespace fix::message_type;

namespace {

constexpr Duration kIdlePollInterval = 10ms;
constexpr Duration kAnswerTimeout = 3s;  // Of a Logon or a Logout.

bool is_application_message(const Message& message) {
  return std::string_view{"012345A"}.find(message.at(Tag::kMsgType)) == std::string_view::npos;
}

void trace_message(const std::string& username, const char* direction, std::string text) {
  std::ranges::replace(text, '\x01', '|');
  spdlog::debug("{} {} {}", username, direction, text);
}

}  // namespace

FixInitiator::FixInitiator(GroundTruth& truth, TcpListener& adapter, const Login& login)
    : truth_{truth},
      environment_{truth.environment},
      adapter_{adapter},
      username_{trim_text(login.credential.username)},
      account_ids_{login.account_ids},
      behavior_{.reset_probability = environment_.random.draw_value({0.0, 0.3, 1.0}),
                .heartbeat_seconds = environment_.random.draw_value({1, 30}),
                .uses_next_expected_number = environment_.random.draw_chance(0.25),
                .sends_before_logon_answer = environment_.random.draw_chance(0.3),
                .answers_ahead_of_gap = environment_.random.draw_chance(0.3),
                .awaits_logout_answer = environment_.random.draw_chance(0.7)},
      checker_{truth, login},
      poller_{environment_, kIdlePollInterval, [this] { run_step(); }} {}

bool FixInitiator::can_send_requests() const {
  return is_logged_on() || (state_ == State::kLoggingOn && behavior_.sends_before_logon_answer);
}

void FixInitiator::send_request() {
  Random& random = environment_.random;
  if (!can_send_requests() || orders_.empty() || random.draw_chance(0.7)) {
    send_order();
  } else if (const auto order = orders_.find(checker_.find_unanswered_order().value_or(0));
             order != orders_.end() && random.draw_chance(0.3)) {
    ++environment_.coverage["fix_possible_resends"];
    Message resend = order->second;
    resend[Tag::kPossResend] = "Y";
    send_message(resend);
  } else if (random.draw_chance(0.1)) {
    send_mass_cancel();
  } else {
    send_amendment();
  }
}

void FixInitiator::send_amendment() {
  Random& random = environment_.random;
  const bool is_cancel = random.draw_chance(0.7);
  const auto& [quantity, original] = random.draw_element(orders_);
  Message request = original;
  request[Tag::kMsgType] = is_cancel ? kOrderCancelRequest : kOrderCancelReplaceRequest;
  request[Tag::kClOrdId] = fmt::format("{}{}", is_cancel ? 'C' : 'R', ++cancel_count_);
  request[Tag::kOrigClOrdId] = original.at(Tag::kClOrdId);
  request[Tag::kTransactTime] = format_time();
  if (is_cancel) {
    request.erase(Tag::kOrdType);
    request.erase(Tag::kPrice);
  }
  if (random.draw_chance(0.5)) {
    request.erase(Tag::kAccount);
  }
  checker_.add_amendment(request.at(Tag::kClOrdId), quantity);
  send_message(request);
}

/// Always of the last account, so that the checker notices a cancel in any other.
void FixInitiator::send_mass_cancel() {
  checker_.add_mass_cancel(account_ids_.back());
  send_message({{Tag::kMsgType, kOrderMassCancelRequest},
                {Tag::kClOrdId, fmt::format("M{}", ++cancel_count_)},
                {Tag::kAccount, fix::format_enum(account_ids_.back())},
                {Tag::kMassCancelRequestType, "7"},
                {Tag::kTransactTime, format_time()}});
}

std::optional<Quantity> FixInitiator::send_order() {
  if (!can_send_requests()) {
    return std::nullopt;
  }
  Random& random = environment_.random;
  const AccountId account_id =
      random.draw_chance(0.05) ? kNoAccount : random.draw_element(account_ids_);
  const Quantity quantity = checker_.add_order(account_id);
  const Price price{kMidPrice + kTickSize * random.draw_between(0, 2)};
  orders_[quantity] = {
      {Tag::kMsgType, kNewOrderSingle},
      {Tag::kClOrdId, std::to_string(quantity)},
      {Tag::kOrderQty, std::to_string(quantity)},
      {Tag::kSymbol, std::string{trim_text(random.draw_element(truth_.instruments).symbol)}},
      {Tag::kSide, random.draw_value({"1", "2"})},
      {Tag::kOrdType, "2"},
      {Tag::kPrice, format_price(price)},
      {Tag::kTransactTime, format_time()}};
  // A missing Account selects a login's only account, and none of several.
  if ((account_id == kNoAccount) == (account_ids_.size() == 1) || random.draw_chance(0.5)) {
    orders_[quantity].emplace(Tag::kAccount, fix::format_enum(account_id));
  }
  send_message(orders_[quantity]);
  return quantity;
}

void FixInitiator::disconnect() {
  if (!connection_) {
    return;
  }
  spdlog::debug("{} disconnects", username_);
  write_output();
  std::exchange(connection_, nullptr)->close_side(TcpSide::kClient);
  state_ = State::kDisconnected;
  state_deadline_ =
      environment_.scheduler.get_time() + environment_.random.draw_log_duration(100us, 400ms);
}

void FixInitiator::log_out() {
  if (is_logged_on()) {
    send_message({{Tag::kMsgType, kLogout}});
    state_ = State::kLoggingOut;
    state_deadline_ =
        environment_.scheduler.get_time() + (behavior_.awaits_logout_answer ? kAnswerTimeout : 0s);
  }
}

void FixInitiator::reset_session() {
  if (is_logged_on()) {
    is_resetting_ = true;
    checker_.on_sequence_recovery();
    send_logon();
  }
}

void FixInitiator::request_old_messages() {
  if (is_logged_on() && next_inbound_number_ > 1) {
    checker_.on_resend_request();
    request_resend(environment_.random.draw_between(1, next_inbound_number_ - 1));
  }
}

void FixInitiator::send_invalid_time() {
  if (is_logged_on() || state_ == State::kLoggingOn) {
    send_message({{Tag::kMsgType, kHeartbeat}, {Tag::kSendingTime, format_time(-1h)}});
    send_order();
  }
}

/// The age of a resend is by this clock, so an order from before a step cannot be resent by choice.
void FixInitiator::set_clock_offset(Duration offset) {
  clock_offset_ = offset;
  orders_.clear();
}

void FixInitiator::run_step() {
  const Duration now = environment_.scheduler.get_time();
  if (connection_ && is_reading_) {
    read_input();
  }
  if (state_ == State::kDisconnected && now >= state_deadline_) {
    connect();
  } else if (is_logged_on() && now >= heartbeat_time_) {
    send_message({{Tag::kMsgType, kHeartbeat}});
  }
  write_output();
  if (!is_logged_on() && now >= state_deadline_) {
    disconnect();
  }
}

void FixInitiator::connect() {
  connection_ = std::make_shared<TcpConnection>(environment_);
  connection_->attach_poller(TcpSide::kClient, poller_);
  adapter_.add_connection(connection_);
  framer_ = {};
  output_.clear();
  is_resetting_ |= environment_.random.draw_chance(behavior_.reset_probability);
  checker_.on_connect();
  send_logon();
  if (std::exchange(has_invalid_time_behind_logon_, false)) {
    send_invalid_time();
  }
}

void FixInitiator::send_logon() {
  Message logon{{Tag::kMsgType, kLogon},
                {Tag::kEncryptMethod, "0"},
                {Tag::kHeartBtInt, std::to_string(behavior_.heartbeat_seconds)},
                {Tag::kUsername, username_},
                {Tag::kPassword, std::string{trim_text(kPassword)}}};
  if (is_resetting_) {
    logon[Tag::kResetSeqNumFlag] = "Y";
    next_inbound_number_ = 1;
    sent_messages_.clear();
    checker_.on_reset();
  }
  if (behavior_.uses_next_expected_number) {
    logon[Tag::kNextExpectedMsgSeqNum] = std::to_string(next_inbound_number_);
  }
  gap_queue_.clear();
  last_requested_number_ = 0;
  state_ = State::kLoggingOn;
  state_deadline_ = environment_.scheduler.get_time() + kAnswerTimeout;
  send_message(logon);
}

void FixInitiator::write_output() {
  if (connection_) {
    output_.erase(0, connection_->write_bytes(TcpSide::kClient, std::as_bytes(std::span{output_})));
  }
}

void FixInitiator::read_input() {
  const ByteBuffer bytes = connection_->read_bytes(TcpSide::kClient);
  std::vector<fix::InboundMessage> messages;
  const Result<> result =
      framer_.split_messages({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, messages);
  KESTREL_ASSERT(result.has_value(), "{}", result.error().message);
  for (const fix::InboundMessage& input : messages) {
    const fix::SessionError error = fix::decode_message(input).error;
    environment_.checks.require(error.text.empty(), Check::kProtocol, "{} got {}: {}", username_,
                                input.text, error.text);
    trace_message(username_, connection_ ? "<" : "discards", input.text);
    const Message message = fix::decode_fields(input.text);
    checker_.on_report_read(message);
    if (connection_) {
      on_message(message);
    }
  }
  if (connection_ && connection_->is_at_end_of_stream(TcpSide::kClient)) {
    disconnect();
  }
}

void FixInitiator::on_message(const Message& message) {
  const std::string& type = message.at(Tag::kMsgType);
  const int number = get_number(message, Tag::kMsgSeqNum);
  if (type == kLogout) {
    ++next_inbound_number_;  // As QuickFIX does, even if the Logout is ahead of a gap.
    return disconnect();
  }
  if (type == kLogon) {
    return on_logon_answer(message);
  }
  if (state_ == State::kLoggingOn) {
    return;  // It precedes the answer to a reset within the session.
  }
  if (type == kResendRequest) {
    resend_messages(get_number(message, Tag::kBeginSeqNo));
  }
  if (number > next_inbound_number_) {
    return on_gap(message);
  }
  if (number < next_inbound_number_) {
    environment_.checks.require(get_field(message, Tag::kPossDupFlag) == "Y", Check::kFixDelivery,
                                "{} got MsgSeqNum {} again without PossDupFlag", username_, number);
    next_inbound_number_ = std::max(next_inbound_number_, get_number(message, Tag::kNewSeqNo));
  } else {
    process_message(message);
  }
  while (connection_ && !gap_queue_.empty() && gap_queue_.begin()->first <= next_inbound_number_) {
    const auto entry = gap_queue_.extract(gap_queue_.begin());
    if (entry.key() == next_inbound_number_) {
      process_message(entry.mapped());
    }
  }
}

void FixInitiator::on_logon_answer(const Message& logon) {
  const int number = get_number(logon, Tag::kMsgSeqNum);
  environment_.checks.require(number >= next_inbound_number_, Check::kFixDelivery,
                              "{} expects MsgSeqNum {}, but the Logon has {}", username_,
                              next_inbound_number_, number);
  state_ = State::kLoggedOn;
  if (std::exchange(must_refuse_logon_, false)) {
    send_message({{Tag::kMsgType, kLogout}, {Tag::kText, "bad sequence number"}});
    return disconnect();
  }
  is_resetting_ = false;
  if (number == next_inbound_number_) {
    ++next_inbound_number_;
    return;
  }
  if (behavior_.uses_next_expected_number) {
    ++environment_.coverage["fix_resends_by_next_expected_number"];
    last_requested_number_ = number;
  }
  on_gap(logon);
}

void FixInitiator::on_gap(const Message& message) {
  const int number = get_number(message, Tag::kMsgSeqNum);
  if (next_inbound_number_ > last_requested_number_) {
    last_requested_number_ = number;
    request_resend(next_inbound_number_);
  }
  const bool must_answer =
      behavior_.answers_ahead_of_gap && message.at(Tag::kMsgType) == kTestRequest;
  if (must_answer) {
    answer_test_request(message);
  }
  gap_queue_[number] = must_answer ? Message{} : message;
}

void FixInitiator::process_message(const Message& message) {
  next_inbound_number_ = std::max(next_inbound_number_ + 1, get_number(message, Tag::kNewSeqNo));
  if (get_field(message, Tag::kMsgType) == kTestRequest) {
    answer_test_request(message);
  } else if (!message.empty() && is_application_message(message)) {
    checker_.on_report(message);
  }
}

void FixInitiator::answer_test_request(const Message& request) {
  send_message({{Tag::kMsgType, kHeartbeat}, {Tag::kTestReqId, request.at(Tag::kTestReqId)}});
  checker_.on_test_request_answered();
  if (std::exchange(must_disconnect_after_answer_, false)) {
    disconnect();
  }
}

void FixInitiator::request_resend(int first_number) {
  checker_.on_sequence_recovery();
  send_message({{Tag::kMsgType, kResendRequest},
                {Tag::kBeginSeqNo, std::to_string(first_number)},
                {Tag::kEndSeqNo, "0"}});
}

void FixInitiator::resend_messages(int first_number) {
  ++environment_.coverage["fix_resends_by_client"];
  checker_.on_sequence_recovery();
  for (int number = first_number; std::cmp_less_equal(number, sent_messages_.size()); ++number) {
    Message message = sent_messages_[number - 1];
    if (!is_application_message(message)) {
      message = {{Tag::kMsgType, kSequenceReset},
                 {Tag::kGapFillFlag, "Y"},
                 {Tag::kNewSeqNo, std::to_string(number + 1)}};
    }
    message[Tag::kPossDupFlag] = "Y";
    message[Tag::kOrigSendingTime] =
        std::min(get_field(message, Tag::kSendingTime, format_time()), format_time());
    message[Tag::kSendingTime] = format_time();
    write_message(message, number);
  }
}

void FixInitiator::send_message(Message message) {
  message.emplace(Tag::kSendingTime, format_time());
  sent_messages_.push_back(message);
  write_message(std::move(message), sent_messages_.size());
}

void FixInitiator::write_message(Message message, int number) {
  message.insert({{Tag::kMsgSeqNum, std::to_string(number)},
                  {Tag::kSenderCompId, username_},
                  {Tag::kTargetCompId, fix::kAdapterCompId}});
  const std::string text = fix::encode_message(message);
  trace_message(username_, ">", text);
  output_ += text;
  heartbeat_time_ = environment_.scheduler.get_time() + behavior_.heartbeat_seconds * 1s;
  poller_.request_step();
}

std::string FixInitiator::format_time(Duration offset) const {
  return fix::format_timestamp(kWallOrigin + environment_.scheduler.get_time() + clock_offset_ +
                               offset);
}

}  // namespace kestrel::simulation
