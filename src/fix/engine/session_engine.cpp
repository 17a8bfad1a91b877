#include "fix/engine/session_engine.h"

#include <quickfix/Session.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <cstdlib>
#include <utility>

#include "fix/engine/dictionary.h"
#include "fix/engine/gap_queue.h"

namespace kestrel {
namespace fix {
namespace {

constexpr int kMaxClockSkewSeconds = 120;
constexpr int kMaxHeartbeatSeconds = 300;
constexpr int kResendSliceSize = 512;
// A client that finds a gap at the adapter's Logon requests the resend before any message that it
// sends this much later.
constexpr std::chrono::seconds kResendRequestDelay{1};
// QuickFIX replaces every session message with a GapFill, but a Reject is the only answer to its
// request. So it has this application MsgType from StoreBridge::get until toApp.
constexpr const char* kResentRejectType = "U3";

std::string get_text(const FIX::FieldMap& fields, int tag) {
  return fields.isSetField(tag) ? fields.getField(tag) : "";
}

/// Returns -1 if the field is absent or is not an integer.
int get_number(const FIX::FieldMap& fields, int tag) {
  int number = 0;
  return FIX::IntConvertor::convert(get_text(fields, tag), number) ? number : -1;
}

std::string get_type(const FIX::Message& message) {
  return get_text(message.getHeader(), FIX::FIELD::MsgType);
}

int get_sequence_number(const FIX::Message& message) {
  return get_number(message.getHeader(), FIX::FIELD::MsgSeqNum);
}

/// A SequenceReset may have the number 0. The successor of a number must be an int too.
bool is_valid_number(int number) { return number >= 0 && number < INT_MAX; }

FIX::Message make_outbound_message(const Message& fields) {
  FIX::Message message;
  for (const auto& field : fields) {
    FIX::FieldMap& body = message;
    FIX::FieldMap& section = is_body_field(field.first) ? body : message.getHeader();
    section.setField(static_cast<int>(field.first), field.second);
  }
  return message;
}

/// Formats a message outside QuickFIX's session.
std::string format_message(const Message& fields, const std::string& target_comp_id, int number) {
  FIX::Message message = make_outbound_message(fields);
  message.setSessionID({kBeginString, kAdapterCompId, target_comp_id});
  message.getHeader().setField(FIX::MsgSeqNum{number});
  message.getHeader().setField(FIX::SendingTime{});
  return message.toString();
}

/// Returns an empty string if `message` is valid.
std::string find_dictionary_error(const FIX::Message& message) {
  const auto describe_error = [](const auto& error) {
    return describe_tag(static_cast<Tag>(error.field)) + ": " + error.type;
  };
  try {
    get_dictionary()->validate(message);
    return "";
  } catch (const FIX::RequiredTagMissing& error) {
    return describe_error(error);
  } catch (const FIX::InvalidTagNumber& error) {
    return describe_error(error);
  } catch (const FIX::TagNotDefinedForMessage& error) {
    return describe_error(error);
  } catch (const FIX::IncorrectDataFormat& error) {
    return describe_error(error);
  } catch (const FIX::IncorrectTagValue& error) {
    return describe_error(error);
  } catch (const FIX::NoTagValue& error) {
    return describe_error(error);
  } catch (const FIX::Exception& error) {
    return error.what();
  }
}

/// QuickFIX obeys ResetSeqNumFlag before it checks the rest of a Logon, so this precedes it.
std::string find_logon_error(const DecodedMessage& decoded) {
  if (!decoded.error.text.empty()) {
    const int tag = decoded.error.tag;
    return (tag == 0 ? "" : describe_tag(static_cast<Tag>(tag)) + ": ") + decoded.error.text;
  }
  const FIX::Message& logon = decoded.message;
  const Message fields = convert_message(logon);
  const auto describe_error = [&](Tag tag, const std::string& expected_value) {
    return describe_tag(tag) + " is '" + get_field(fields, tag) + "'; expected " + expected_value;
  };
  const std::pair<Tag, const char*> expected_fields[] = {{Tag::kBeginString, kBeginString},
                                                         {Tag::kMsgType, message_type::kLogon},
                                                         {Tag::kTargetCompId, kAdapterCompId},
                                                         {Tag::kEncryptMethod, "0"}};
  for (const auto& field : expected_fields) {
    if (get_field(fields, field.first) != field.second) {
      return describe_error(field.first, field.second);
    }
  }
  std::string error = find_dictionary_error(logon);
  if (!error.empty()) {
    return error;
  }
  // Without heartbeats, a dead connection would block its login indefinitely.
  const int interval = get_number(logon, FIX::FIELD::HeartBtInt);
  if (interval < 1 || interval > kMaxHeartbeatSeconds) {
    return describe_error(Tag::kHeartBtInt, "1 to " + std::to_string(kMaxHeartbeatSeconds));
  }
  // A margin of two seconds keeps QuickFIX's own check, which follows the reset, from failing.
  const FIX::UtcTimeStamp now;
  const auto time = FIX::UtcTimeStampConvertor::convert(get_field(fields, Tag::kSendingTime));
  if (std::abs(now.getTimeT() - time.getTimeT()) > kMaxClockSkewSeconds - 2) {
    return describe_error(Tag::kSendingTime, "about " + FIX::UtcTimeStampConvertor::convert(now));
  }
  if (!is_valid_number(get_sequence_number(logon))) {
    return describe_error(Tag::kMsgSeqNum, "1 to " + std::to_string(INT_MAX - 1));
  }
  if (get_field(fields, Tag::kResetSeqNumFlag) == "Y" && get_sequence_number(logon) != 1) {
    return describe_error(Tag::kMsgSeqNum, "1 with ResetSeqNumFlag");
  }
  if (get_field(fields, Tag::kTestMessageIndicator) == "Y") {
    return describe_error(Tag::kTestMessageIndicator, "N, because every order is real");
  }
  return "";
}

FIX::DataDictionaryProvider make_dictionary_provider() {
  FIX::DataDictionaryProvider provider;
  provider.addTransportDataDictionary(FIX::BeginString{kBeginString}, get_dictionary());
  return provider;
}

/// QuickFIX discards a session's messages when the time leaves the range that contains its creation
/// time. This range covers the whole day and wraps, so any creation time in the next 24 hours
/// counts as the same range. See StoreBridge::getCreationTime.
FIX::TimeRange make_unbounded_time_range() {
  constexpr int kNanosecondPrecision = 9;
  return {FIX::UtcTimeOnly{0, 0, 0, 1, kNanosecondPrecision}, FIX::UtcTimeOnly{0, 0, 0}};
}

class StoreBridge final : public FIX::MessageStore, public FIX::MessageStoreFactory {
 public:
  StoreBridge(std::string client_comp_id, SessionStore& store, SessionListener& listener)
      : client_comp_id_{std::move(client_comp_id)},
        store_{store},
        listener_{listener},
        numbers_{store.get_sequence_numbers()} {}

  FIX::MessageStore* create(const FIX::SessionID&) override { return this; }
  void destroy(FIX::MessageStore*) override {}

  bool set(int number, const std::string& text) noexcept override {
    store_.save_message(number, text);
    return true;
  }
  /// QuickFIX would silently end a resend at a corrupt message, and skip a missing one.
  void get(int first, int last, std::vector<std::string>& messages) const noexcept override {
    std::map<int, std::string> texts = store_.load_messages(first, last);
    for (int number = first; number <= last; ++number) {
      std::string& text = texts[number];
      const std::string type =
          has_valid_checksum(text) ? get_field(parse_message(text), Tag::kMsgType) : "";
      if (type.empty()) {
        listener_.on_fix_message_lost(number);
        text = format_message(
            make_news("message_lost",
                      "the stored message " + std::to_string(number) +
                          " is corrupt; reconcile with Order Status and the trade export"),
            client_comp_id_, number);
      } else if (type == FIX::MsgType_Reject) {
        FIX::Message reject = decode_message(text).message;
        reject.getHeader().setField(FIX::MsgType{kResentRejectType});
        text = reject.toString();
      }
      messages.push_back(std::move(text));
    }
  }
  int getNextSenderMsgSeqNum() const noexcept override { return numbers_.next_outbound; }
  int getNextTargetMsgSeqNum() const noexcept override { return numbers_.next_inbound; }
  void setNextSenderMsgSeqNum(int number) noexcept override { numbers_.next_outbound = number; }
  void setNextTargetMsgSeqNum(int number) noexcept override { numbers_.next_inbound = number; }
  void incrNextSenderMsgSeqNum() noexcept override { ++numbers_.next_outbound; }
  void incrNextTargetMsgSeqNum() noexcept override { ++numbers_.next_inbound; }
  void reset() noexcept override { store_.reset_session(); }
  void refresh() noexcept override {}

  FIX::UtcTimeStamp getCreationTime() const noexcept override {
    FIX::UtcTimeStamp time;
    time += FIX::DateTime::SECONDS_PER_DAY / 2;
    return time;
  }

 private:
  std::string client_comp_id_;
  SessionStore& store_;
  SessionListener& listener_;
  SequenceNumbers& numbers_;
};

/// Keeps QuickFIX's last two events. The one before a disconnect is its cause.
class EventLog final : public FIX::NullLog, public FIX::LogFactory {
 public:
  FIX::Log* create() override { return this; }
  FIX::Log* create(const FIX::SessionID&) override { return this; }
  void destroy(FIX::Log*) override {}

  void onEvent(const std::string& event) override {
    previous_event_ = std::exchange(last_event_, event);
  }
  const std::string& get_previous_event() const { return previous_event_; }

 private:
  std::string last_event_;
  std::string previous_event_;
};

}  // namespace

std::string find_logon_error(const std::string& text) {
  try {
    return find_logon_error(decode_message(text));
  } catch (const FIX::Exception&) {
    return "the first message is malformed or has a wrong CheckSum (10)";
  }
}

std::string format_logon_refusal(const std::string& target_comp_id, const std::string& reason) {
  return format_message({{Tag::kMsgType, FIX::MsgType_Logout}, {Tag::kText, reason}},
                        target_comp_id, 1);
}

class SessionEngine::Implementation final : FIX::NullApplication, FIX::Responder {
 public:
  Implementation(const FIX::SessionID& id, SessionStore& store, SessionListener& listener)
      : store_{id.getTargetCompID(), store, listener},
        numbers_{store.get_sequence_numbers()},
        listener_{listener},
        session_{*this,
                 store_,
                 id,
                 make_dictionary_provider(),
                 make_unbounded_time_range(),
                 kAcceptorHeartbeatInterval,
                 &event_log_} {
    session_.setMaxLatency(kMaxClockSkewSeconds);
    session_.setResponder(this);
  }

  FIX::Session& get_session() { return session_; }
  bool is_resending() const { return next_resend_number_ != 0; }

  void expect_resend(int first_number) {
    missing_range_ = {first_number, numbers_.next_outbound - 1};
  }

  int get_first_unsent_number() const {
    if (is_output_ended_) {
      return 0;
    }
    if (missing_range_.first != 0 && missing_range_.first <= missing_range_.last) {
      return missing_range_.first;
    }
    return is_resending() ? 0 : numbers_.next_outbound;
  }

  bool has_logon_gap() const { return numbers_.next_inbound == logon_gap_number_; }
  std::chrono::seconds get_heartbeat_interval() const { return heartbeat_interval_; }

  void on_message(const InboundMessage& input) {
    // QuickFIX compares SendingTime with the current time, but a wait in this host is no skew.
    const auto wait_duration = std::chrono::steady_clock::now() - input.min_receive_time;
    session_.setMaxLatency(kMaxClockSkewSeconds +
                           static_cast<int>(wait_duration / std::chrono::seconds{1}));
    try {
      DecodedMessage decoded = decode_message(input.text, input.is_truncated);
      arrival_time_ = input.arrival_time;
      process_message(decoded, input);
    } catch (const FIX::InvalidMessage& error) {
      // FIX ignores a garbled message; the next one reveals the gap.
      listener_.on_fix_refusal("a garbled message was ignored: " + error.detail);
    } catch (const FIX::Exception& error) {
      send_logout(error.what());
    }
  }

  bool pop_queued_message(InboundMessage& input) {
    for (; gap_queue_.pop_message(numbers_.next_inbound, input); ++numbers_.next_inbound) {
      if (!input.text.empty()) {
        return true;
      }
    }
    return false;
  }

  void on_held_message(InboundMessage& input) {
    const Message message = parse_message(input.text);
    if (get_field(message, Tag::kMsgType) == FIX::MsgType_TestRequest &&
        !get_field(message, Tag::kTestReqId).empty() && !std::exchange(input.is_answered, true)) {
      send_message({{Tag::kMsgType, FIX::MsgType_Heartbeat}, *message.find(Tag::kTestReqId)});
    }
  }

  void send_due_heartbeat() {
    if (std::chrono::steady_clock::now() - last_output_time_ >= heartbeat_interval_) {
      send_message({{Tag::kMsgType, FIX::MsgType_Heartbeat}});
    }
  }

  /// Repeats the client's request for the next range. A MsgSeqNum of 0 uses no sequence number.
  void resend_next_slice() {
    FIX::Message request = resend_request_;
    request.getHeader().setField(FIX::MsgSeqNum{0});
    request.getHeader().setField(FIX::SendingTime{});
    request.setField(FIX::BeginSeqNo{std::exchange(next_resend_number_, 0)});
    process_resend_request(request);
    if (!is_resending()) {
      finish_resend();
    }
  }

  void abandon_resend() {
    is_output_ended_ = true;
    next_resend_number_ = 0;
    deferred_output_.clear();
  }

  void send_message(const Message& message) {
    FIX::Message output = make_outbound_message(message);
    session_.send(output);
  }

  void discard_stored_messages(int first_number) {
    const std::string& client_comp_id = session_.getSessionID().getTargetCompID();
    for (int number = first_number; number < numbers_.next_outbound; ++number) {
      store_.set(number,
                 format_message({{Tag::kMsgType, FIX::MsgType_Heartbeat}}, client_comp_id, number));
    }
  }

  void send_logout(const std::string& reason) {
    send_message({{Tag::kMsgType, FIX::MsgType_Logout}, {Tag::kText, reason}});
    session_.disconnect();
  }

  /// A QuickFIX initiator counts a Logout that is ahead of sequence, and so skips a message.
  void end_output(const std::string& reason) {
    if (is_resending() || may_request_resend_) {
      logout_text_ = reason;
      abandon_resend();
    } else {
      send_message({{Tag::kMsgType, FIX::MsgType_Logout}, {Tag::kText, reason}});
    }
  }

  void end_session(const std::string& reason) {
    end_output(reason);
    session_.disconnect();
  }

 private:
  static constexpr int kAcceptorHeartbeatInterval = 0;  // Taken from the client's Logon.

  struct ResendRange {
    int first = 0;
    int last = 0;
  };

  void process_message(DecodedMessage& decoded, const InboundMessage& input) {
    FIX::Message& message = decoded.message;
    const std::string type = get_type(message);
    const int number = get_sequence_number(message);
    if (may_request_resend_ && input.arrival_time - logon_time_ >= kResendRequestDelay) {
      may_request_resend_ = false;
      // A slow client's first message may be its ResendRequest, or a Logout whose Text refuses the
      // Logon.
      if (type != FIX::MsgType_ResendRequest &&
          (type != FIX::MsgType_Logout || !message.isSetField(FIX::FIELD::Text))) {
        missing_range_ = {};
      }
    }
    // These act whatever their number.
    const bool is_immediate =
        type == FIX::MsgType_Logout || type == FIX::MsgType_ResendRequest ||
        (type == FIX::MsgType_SequenceReset && get_text(message, FIX::FIELD::GapFillFlag) != "Y");
    if (!is_valid_number(number)) {
      send_logout("MsgSeqNum (34) is missing or malformed");
    } else if (type == FIX::MsgType_Logon) {
      process_logon(decoded);
    } else if (number > numbers_.next_inbound && !is_immediate) {
      queue_message(message, input);
    } else if (!decoded.error.text.empty()) {
      reject_message(message, decoded.error);
    } else if (type == FIX::MsgType_ResendRequest) {
      may_request_resend_ = false;
      check_resend_request(message, input.read_time);
    } else {
      if (input.is_answered) {
        message.getHeader().setField(FIX::MsgType{FIX::MsgType_Heartbeat});
      }
      session_.next(message, FIX::UtcTimeStamp{});
    }
  }

  void queue_message(const FIX::Message& message, const InboundMessage& input) {
    const bool is_resent = get_text(message.getHeader(), FIX::FIELD::PossDupFlag) == "Y";
    if (gap_queue_.push_message(get_sequence_number(message), numbers_.next_inbound, is_resent,
                                input)) {
      FIX::Message request = make_outbound_message({{Tag::kMsgType, FIX::MsgType_ResendRequest}});
      request.setField(FIX::BeginSeqNo{numbers_.next_inbound});
      request.setField(FIX::EndSeqNo{0});
      session_.send(request);
    }
  }

  void count_message(const FIX::Message& message) {
    numbers_.next_inbound += get_sequence_number(message) == numbers_.next_inbound ? 1 : 0;
  }

  void reject_message(const FIX::Message& message, const SessionError& error) {
    Message fields = reverse_route(convert_message(message));
    fields.insert({{Tag::kMsgType, FIX::MsgType_Reject},
                   {Tag::kRefSeqNum, std::to_string(get_sequence_number(message))},
                   {Tag::kRefMsgType, get_type(message)},
                   {Tag::kText, error.text}});
    for (auto field = fields.begin(); field != fields.end();) {
      field = field->second.empty() ? fields.erase(field) : std::next(field);
    }
    FIX::Message reject = make_outbound_message(fields);
    reject.setField(FIX::SessionRejectReason{error.reason});
    if (error.tag != 0) {
      reject.setField(FIX::RefTagID{error.tag});
    }
    count_message(message);
    session_.send(reject);
  }

  void process_logon(const DecodedMessage& decoded) {
    const FIX::Message& logon = decoded.message;
    std::string error = find_logon_error(decoded);
    const std::string& client_comp_id = session_.getSessionID().getTargetCompID();
    if (error.empty() && get_text(logon.getHeader(), FIX::FIELD::SenderCompID) != client_comp_id) {
      error = "SenderCompID (49) is not " + client_comp_id;
    }
    if (!error.empty()) {
      send_logout(error);
      return;
    }
    heartbeat_interval_ = std::chrono::seconds{get_number(logon, FIX::FIELD::HeartBtInt)};
    const bool is_reset = get_text(logon, FIX::FIELD::ResetSeqNumFlag) == "Y";
    const int expected_number = numbers_.next_inbound;
    const int number = get_sequence_number(logon);
    gap_queue_ = {};
    missing_range_ = is_reset ? ResendRange{} : missing_range_;
    logon_gap_number_ = !is_reset && number > expected_number ? expected_number : 0;
    may_request_resend_ = !is_reset && numbers_.next_outbound > 1;
    logon_time_ = std::chrono::system_clock::now();
    numbers_.next_inbound = std::max(expected_number, number);  // Hides a gap from QuickFIX.
    session_.next(logon, FIX::UtcTimeStamp{});
    if (logon_gap_number_ != 0) {
      numbers_.next_inbound = expected_number;
      queue_message(logon, {});
    }
  }

  /// QuickFIX would answer an impossible range with a GapFill that moves backward.
  void check_resend_request(FIX::Message& request,
                            std::chrono::steady_clock::time_point read_time) {
    if (find_dictionary_error(request).empty()) {
      constexpr int kReason = FIX::SessionRejectReason_VALUE_IS_INCORRECT;
      const int first_number = get_number(request, FIX::FIELD::BeginSeqNo);
      const int end_number = get_number(request, FIX::FIELD::EndSeqNo);
      if (first_number < 0 || first_number > numbers_.next_outbound) {
        const std::string next_number = std::to_string(numbers_.next_outbound);
        return reject_message(request, {"The next message to be sent is " + next_number, kReason,
                                        FIX::FIELD::BeginSeqNo});
      }
      if (end_number != 0 && end_number < first_number) {
        return reject_message(request,
                              {"EndSeqNo is below BeginSeqNo", kReason, FIX::FIELD::EndSeqNo});
      }
      if (first_number == numbers_.next_outbound) {
        return count_message(request);  // The range is empty.
      }
      const ResendRange range{std::max(first_number, 1), end_number == 0 ? INT_MAX : end_number};
      // Some clients repeat their request for each message that they receive ahead of the gap.
      const bool is_answered = read_time < resend_start_time_ &&
                               range.first >= resend_range_.first &&
                               range.last <= resend_range_.last;
      if (is_output_ended_ ||
          (is_answered && get_sequence_number(request) >= numbers_.next_inbound)) {
        return count_message(request);
      }
      resend_range_ = range;
      resend_start_time_ = std::chrono::steady_clock::now();
      request.setField(FIX::BeginSeqNo{range.first});
    }
    process_resend_request(request);
  }

  /// Passes on a request for at most one slice, and keeps the rest of a valid request.
  void process_resend_request(FIX::Message& request) {
    const int first_number = std::max(get_number(request, FIX::FIELD::BeginSeqNo), 1);
    const int end_number = get_number(request, FIX::FIELD::EndSeqNo);
    const int last_number = end_number == 0 ? numbers_.next_outbound - 1
                                            : std::min(end_number, numbers_.next_outbound - 1);
    const bool is_sliced =
        last_number >= first_number && last_number - first_number >= kResendSliceSize;
    if (is_sliced) {
      resend_request_ = request;
      resend_request_.setField(FIX::EndSeqNo{last_number});
      request.setField(FIX::EndSeqNo{first_number + kResendSliceSize - 1});
    }
    is_resend_request_valid_ = false;
    session_.next(request, FIX::UtcTimeStamp{});
    if (is_sliced && is_resend_request_valid_) {
      next_resend_number_ = first_number + kResendSliceSize;
    }
    if (is_resend_request_valid_ && missing_range_.first != 0) {
      missing_range_.first =
          std::max(missing_range_.first, is_sliced ? next_resend_number_ : last_number + 1);
    }
  }

  void finish_resend() {
    next_resend_number_ = 0;
    listener_.on_fix_output(std::exchange(deferred_output_, {}));
  }

  bool send(const std::string& text) override {
    last_output_time_ = std::chrono::steady_clock::now();
    if (is_resending()) {
      deferred_output_ += text;
    } else {
      listener_.on_fix_output(text);
    }
    return true;
  }

  void disconnect() override {
    listener_.on_fix_disconnect(logout_text_.empty() ? event_log_.get_previous_event()
                                                     : logout_text_);
  }

  void onLogon(const FIX::SessionID&) override { logout_text_.clear(); }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    const std::string type = get_type(message);
    if (type == FIX::MsgType_Logout && message.isSetField(FIX::FIELD::Text)) {
      logout_text_ = message.getField(FIX::FIELD::Text);
    } else if (type == FIX::MsgType_Reject) {
      report_refusal(message);
    }
  }

  void toApp(FIX::Message& message, const FIX::SessionID&) noexcept override {
    if (get_type(message) == kResentRejectType) {
      message.getHeader().setField(FIX::MsgType{FIX::MsgType_Reject});
    } else if (get_type(message) == FIX::MsgType_BusinessMessageReject &&
               !refused_request_.isEmpty()) {
      for (const auto& field : reverse_route(convert_message(refused_request_))) {
        message.getHeader().setField(static_cast<int>(field.first), field.second);
      }
      if (refused_request_.isSetField(FIX::FIELD::ClOrdID)) {
        message.setField(FIX::BusinessRejectRefID{refused_request_.getField(FIX::FIELD::ClOrdID)});
      }
      refused_request_.clear();
      report_refusal(message);
    }
  }

  void report_refusal(const FIX::Message& reject) {
    const int tag = get_number(reject, FIX::FIELD::RefTagID);
    listener_.on_fix_refusal("message " + get_text(reject, FIX::FIELD::RefSeqNum) +
                             " was rejected: " + get_text(reject, FIX::FIELD::Text) +
                             (tag < 0 ? "" : ": " + describe_tag(static_cast<Tag>(tag))));
  }

  /// QuickFIX counts a Logout even if it is out of sequence, which would skip a request
  /// that has yet to be resent. This cancels that increment.
  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    const std::string type = get_type(message);
    if (type == FIX::MsgType_ResendRequest) {
      is_resend_request_valid_ = true;
    } else if (type == FIX::MsgType_Logout &&
               get_sequence_number(message) != numbers_.next_inbound) {
      --numbers_.next_inbound;
    }
  }

  /// QuickFIX turns each exception into a BusinessMessageReject.
  void fromApp(const FIX::Message& message,
               const FIX::SessionID&) throw(FIX::FieldNotFound,
                                            FIX::UnsupportedMessageType) override {
    using namespace message_type;
    const std::string type = get_type(message);
    const bool names_order = type == kNewOrderSingle || type == kOrderCancelRequest ||
                             type == kOrderCancelReplaceRequest || type == kOrderStatusRequest;
    if (names_order ? message.isSetField(FIX::FIELD::Symbol) : type == kOrderMassCancelRequest) {
      listener_.on_fix_request(convert_message(message), arrival_time_);
      return;
    }
    refused_request_ = message;
    if (names_order) {
      throw FIX::FieldNotFound{FIX::FIELD::Symbol};
    }
    throw FIX::UnsupportedMessageType{};
  }

  StoreBridge store_;
  SequenceNumbers& numbers_;
  SessionListener& listener_;
  EventLog event_log_;

  std::chrono::seconds heartbeat_interval_{};
  std::chrono::steady_clock::time_point last_output_time_;
  std::chrono::system_clock::time_point logon_time_;
  bool may_request_resend_ = false;  // The client may have found a gap at the Logon.
  int logon_gap_number_ = 0;         // The first number that was missing at the Logon, if any.
  GapQueue gap_queue_;

  FIX::Message resend_request_;
  int next_resend_number_ = 0;  // 0 outside a sliced resend, and while a slice is being sent.
  std::string deferred_output_;
  ResendRange resend_range_;   // Of the newest resend.
  ResendRange missing_range_;  // Undelivered before the Logon, and not yet resent.
  std::chrono::steady_clock::time_point resend_start_time_;
  bool is_output_ended_ = false;

  // Passed between a call to session_ and its callbacks.
  std::chrono::system_clock::time_point arrival_time_;
  bool is_resend_request_valid_ = false;
  FIX::Message refused_request_;
  std::string logout_text_;

  FIX::Session session_;
};

SessionEngine::SessionEngine(const std::string& client_comp_id, SessionStore& store,
                             SessionListener& listener)
    : implementation_{std::make_unique<Implementation>(
          FIX::SessionID{kBeginString, kAdapterCompId, client_comp_id}, store, listener)} {}

SessionEngine::~SessionEngine() = default;

void SessionEngine::on_message(const InboundMessage& input) { implementation_->on_message(input); }

bool SessionEngine::pop_queued_message(InboundMessage& input) {
  return implementation_->pop_queued_message(input);
}

void SessionEngine::on_poll() {
  try {
    implementation_->get_session().next();
  } catch (const FIX::Exception& error) {
    end_session(error.what());
  }
}

void SessionEngine::on_held_message(InboundMessage& input) {
  if (is_session_message(input.text)) {
    implementation_->on_held_message(input);
  }
}

void SessionEngine::send_due_heartbeat() { implementation_->send_due_heartbeat(); }

bool SessionEngine::is_resending() const { return implementation_->is_resending(); }

void SessionEngine::resend_next_slice() { implementation_->resend_next_slice(); }

void SessionEngine::abandon_resend() { implementation_->abandon_resend(); }

void SessionEngine::discard_stored_messages(int first_number) {
  implementation_->discard_stored_messages(first_number);
}

void SessionEngine::expect_resend(int first_number) {
  implementation_->expect_resend(first_number);
}

int SessionEngine::get_first_unsent_number() const {
  return implementation_->get_first_unsent_number();
}

bool SessionEngine::is_logged_on() const { return implementation_->get_session().isLoggedOn(); }

void SessionEngine::send_message(const Message& message) { implementation_->send_message(message); }

void SessionEngine::end_output(const std::string& reason) { implementation_->end_output(reason); }

void SessionEngine::end_session(const std::string& reason) { implementation_->end_session(reason); }

bool SessionEngine::has_logon_gap() const { return implementation_->has_logon_gap(); }

std::chrono::seconds SessionEngine::get_heartbeat_interval() const {
  return implementation_->get_heartbeat_interval();
}

}  // namespace fix
}  // namespace kestrel
