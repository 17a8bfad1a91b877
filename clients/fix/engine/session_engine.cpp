#include "fix/engine/session_engine.h"

#include <quickfix/Parser.h>
#include <quickfix/Session.h>

namespace kestrel {
namespace fix {
namespace {

Message convert_message(const FIX::Message& source) {
  Message message;
  const auto copy_fields = [&](const FIX::FieldMap& fields) {
    for (const FIX::FieldBase& field : fields) {
      message.emplace(static_cast<Tag>(field.getTag()), field.getString());
    }
  };
  copy_fields(source.getHeader());
  copy_fields(source);
  return message;
}

/// Returns, for each supported request type, the tags without which it cannot be answered.
const std::map<std::string, std::vector<int>>& get_required_tags() {
  using namespace FIX::FIELD;
  static const std::map<std::string, std::vector<int>> required_tags{
      {message_type::kNewOrderSingle, {ClOrdID, Side, Symbol}},
      {message_type::kOrderCancelRequest, {ClOrdID, OrigClOrdID, Side, Symbol}},
      {message_type::kOrderCancelReplaceRequest, {ClOrdID, OrigClOrdID, Side, Symbol}},
      {message_type::kOrderStatusRequest, {ClOrdID, Side, Symbol}}};
  return required_tags;
}

FIX::DataDictionary make_group_dictionary(std::initializer_list<int> tags) {
  FIX::DataDictionary dictionary;
  for (const int tag : tags) {
    dictionary.addField(tag);
  }
  return dictionary;
}

/// Declares the Parties group, whose second entry would otherwise be rejected as a repeated tag.
FIX::DataDictionaryProvider make_dictionary_provider() {
  using namespace FIX::FIELD;
  const auto dictionary = std::make_shared<FIX::DataDictionary>();
  for (const auto& request : get_required_tags()) {
    auto parties = make_group_dictionary({PartyID, PartyIDSource, PartyRole, NoPartySubIDs});
    parties.addGroup(request.first, NoPartySubIDs, PartySubID,
                     make_group_dictionary({PartySubID, PartySubIDType}));
    dictionary->addGroup(request.first, NoPartyIDs, PartyID, parties);
  }
  FIX::DataDictionaryProvider provider;
  provider.addTransportDataDictionary(FIX::BeginString{kBeginString}, dictionary);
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
  explicit StoreBridge(SessionStore& store)
      : store_{store}, numbers_{store.get_sequence_numbers()} {}

  FIX::MessageStore* create(const FIX::SessionID&) override { return this; }
  void destroy(FIX::MessageStore*) override {}

  bool set(int number, const std::string& text) noexcept override {
    store_.save_message(number, text);
    return true;
  }
  void get(int first, int last, std::vector<std::string>& messages) const noexcept override {
    messages = store_.load_messages(first, last);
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
  SessionStore& store_;
  SequenceNumbers& numbers_;
};

class ListenerBridge final : public FIX::NullApplication, public FIX::Responder {
 public:
  ListenerBridge(SessionListener& listener, SequenceNumbers& numbers)
      : listener_{listener}, numbers_{numbers} {}

  bool send(const std::string& text) override {
    listener_.on_fix_output(text);
    return true;
  }
  void disconnect() override { listener_.on_fix_disconnect(); }

  /// QuickFIX counts a Logout or Reject even if it is out of sequence, which would skip a request
  /// that has yet to be resent. This cancels that increment.
  void fromAdmin(const FIX::Message& message,
                 const FIX::SessionID&) throw(FIX::FieldNotFound,
                                              FIX::IncorrectDataFormat) override {
    const std::string& type = message.getHeader().getField(FIX::FIELD::MsgType);
    FIX::MsgSeqNum number;
    message.getHeader().getField(number);
    if ((type == FIX::MsgType_Logout || type == FIX::MsgType_Reject) &&
        number.getValue() != numbers_.next_inbound) {
      --numbers_.next_inbound;
    }
  }

  /// QuickFIX turns each exception into a Reject or a BusinessMessageReject.
  void fromApp(const FIX::Message& message,
               const FIX::SessionID&) throw(FIX::FieldNotFound, FIX::IncorrectTagValue,
                                            FIX::UnsupportedMessageType) override {
    const auto entry = get_required_tags().find(message.getHeader().getField(FIX::FIELD::MsgType));
    if (entry == get_required_tags().end()) {
      throw FIX::UnsupportedMessageType{};
    }
    for (const int tag : entry->second) {
      if (!message.isSetField(tag)) {
        throw FIX::FieldNotFound{tag};
      }
    }
    // An ExecutionReport echoes Side, so it must be a value that FIX 4.4 defines.
    const std::string& side = message.getField(FIX::FIELD::Side);
    if (side.size() != 1 || side.find_first_of("123456789ABCDEFG") != 0) {
      throw FIX::IncorrectTagValue{FIX::FIELD::Side};
    }
    listener_.on_fix_request(convert_message(message));
  }

 private:
  SessionListener& listener_;
  SequenceNumbers& numbers_;
};

}  // namespace

struct MessageFramer::Implementation : FIX::Parser {};

MessageFramer::MessageFramer() : implementation_{std::make_unique<Implementation>()} {}
MessageFramer::~MessageFramer() = default;

bool MessageFramer::split_messages(const std::string& input, std::vector<std::string>& messages) {
  implementation_->addToStream(input);
  try {
    for (std::string text; implementation_->readFixMessage(text);) {
      messages.push_back(text);
    }
    return true;
  } catch (const FIX::MessageParseError&) {
    return false;
  }
}

Message parse_message(const std::string& text) {
  try {
    return convert_message(FIX::Message{text});
  } catch (const FIX::InvalidMessage&) {
    return {};
  }
}

bool is_session_message(const std::string& text) {
  return FIX::Message::isAdminMsgType(get_field(parse_message(text), Tag::kMsgType));
}

std::string format_logon_refusal(const std::string& target_comp_id, const std::string& reason) {
  FIX::Message logout;
  logout.setSessionID({kBeginString, kAdapterCompId, target_comp_id});
  logout.getHeader().setField(FIX::MsgType{FIX::MsgType_Logout});
  logout.getHeader().setField(FIX::MsgSeqNum{1});
  logout.getHeader().setField(FIX::SendingTime{});
  logout.setField(FIX::Text{reason});
  return logout.toString();
}

class SessionEngine::Implementation {
 public:
  Implementation(const FIX::SessionID& id, SessionStore& store, SessionListener& listener)
      : store_{store},
        listener_{listener, store.get_sequence_numbers()},
        session_{listener_,
                 store_,
                 id,
                 make_dictionary_provider(),
                 make_unbounded_time_range(),
                 kAcceptorHeartbeatInterval,
                 nullptr} {
    session_.setResponder(&listener_);
  }

  FIX::Session& get_session() { return session_; }

 private:
  static constexpr int kAcceptorHeartbeatInterval = 0;  // Taken from the client's Logon.

  StoreBridge store_;
  ListenerBridge listener_;
  FIX::Session session_;
};

SessionEngine::SessionEngine(const std::string& client_comp_id, SessionStore& store,
                             SessionListener& listener)
    : implementation_{std::make_unique<Implementation>(
          FIX::SessionID{kBeginString, kAdapterCompId, client_comp_id}, store, listener)} {}

SessionEngine::~SessionEngine() = default;

void SessionEngine::on_message(const std::string& text) {
  try {
    implementation_->get_session().next(text, FIX::UtcTimeStamp{});
  } catch (const FIX::InvalidMessage&) {
    return;  // FIX ignores a garbled message; the next one reveals the gap.
  } catch (const FIX::Exception& error) {
    send_logout(error.what());
  }
}

void SessionEngine::on_poll() {
  try {
    implementation_->get_session().next();
  } catch (const FIX::Exception& error) {
    send_logout(error.what());
  }
}

bool SessionEngine::is_logged_on() const { return implementation_->get_session().isLoggedOn(); }

void SessionEngine::send_message(const Message& message) {
  FIX::Message output;
  for (const auto& field : message) {
    FIX::FieldMap& body = output;
    FIX::FieldMap& section = field.first == Tag::kMsgType ? output.getHeader() : body;
    section.setField(static_cast<int>(field.first), field.second);
  }
  implementation_->get_session().send(output);
}

void SessionEngine::send_logout(const std::string& reason) {
  send_message({{Tag::kMsgType, FIX::MsgType_Logout}, {Tag::kText, reason}});
  implementation_->get_session().disconnect();
}

}  // namespace fix
}  // namespace kestrel
