#include <quickfix/Message.h>

#include <algorithm>
#include <climits>
#include <cstdint>
#include <numeric>
#include <sstream>

#include "fix/engine/message.h"

namespace kestrel {
namespace fix {
namespace {

constexpr char kDelimiter = '\x01';

constexpr const char* kDictionaryText =
#include "fix44.inc"
    ;

/// Each pair of header fields names one party: as a sender, and as a target.
constexpr std::pair<Tag, Tag> kRoutingTags[] = {
    {Tag::kSenderSubId, Tag::kTargetSubId},
    {Tag::kSenderLocationId, Tag::kTargetLocationId},
    {Tag::kOnBehalfOfCompId, Tag::kDeliverToCompId},
    {Tag::kOnBehalfOfSubId, Tag::kDeliverToSubId},
    {Tag::kOnBehalfOfLocationId, Tag::kDeliverToLocationId}};

/// The session fields that the adapter cannot honor. Each data field has a length field too.
constexpr int kUnsupportedTags[] = {FIX::FIELD::SecureData, FIX::FIELD::XmlData,
                                    FIX::FIELD::Signature, FIX::FIELD::NoMsgTypes};

constexpr std::int64_t kOverflow = std::int64_t{INT_MAX} + 1;

struct InvalidField {
  std::size_t offset = 0;
  SessionError error;
};

const FIX::DataDictionary& get_dictionary() {
  // Its const methods fill caches, so threads cannot share it.
  static thread_local const auto dictionary = [] {
    std::istringstream stream{kDictionaryText};
    FIX::DataDictionary result{stream};
    result.addMsgField(message_type::kOrderMassCancelRequest, FIX::FIELD::Account);
    return result;
  }();
  return dictionary;
}

/// Returns -1 unless the range holds only digits, and kOverflow for any number above INT_MAX.
std::int64_t parse_number(const std::string& text, std::size_t begin, std::size_t end) {
  std::int64_t number = begin < end ? 0 : -1;
  for (std::size_t index = begin; index < end; ++index) {
    if (text[index] < '0' || text[index] > '9') {
      return -1;
    }
    number = std::min(number * 10 + (text[index] - '0'), kOverflow);
  }
  return number;
}

/// QuickFIX reads integers modulo 2^32.
bool is_overflow(const std::string& text, std::size_t begin, std::size_t end) {
  return parse_number(text, begin + (text[begin] == '-' ? 1 : 0), end) == kOverflow;
}

bool is_integer_field(int tag) {
  FIX::TYPE::Type type = FIX::TYPE::Unknown;
  get_dictionary().getFieldType(tag, type);
  return tag == FIX::FIELD::CheckSum || type == FIX::TYPE::Int || type == FIX::TYPE::SeqNum ||
         type == FIX::TYPE::Length || type == FIX::TYPE::NumInGroup;
}

/// Returns the first field that QuickFIX must not parse, or else the end of the last complete
/// field. It would read as many bytes as a data field's length says, even beyond `text`.
InvalidField find_invalid_field(const std::string& text) {
  constexpr auto kFormatError = SessionRejectCode::kIncorrectDataFormat;
  int previous_tag = 0;
  std::int64_t previous_value = -1;
  for (std::size_t offset = 0;;) {
    const std::size_t equal_sign = text.find('=', offset);
    std::size_t end = text.find(kDelimiter, equal_sign);
    if (end == std::string::npos) {
      return {offset};
    }
    if (is_overflow(text, offset, equal_sign)) {
      return {offset, {"Invalid tag number", SessionRejectCode::kInvalidTagNumber}};
    }
    const auto tag = static_cast<int>(parse_number(text, offset, equal_sign));
    if (get_dictionary().isDataField(tag)) {
      const int length_tag = tag == FIX::FIELD::Signature ? FIX::FIELD::SignatureLength : tag - 1;
      end = equal_sign + 1 + previous_value;
      if (previous_tag != length_tag || previous_value < 0 || end >= text.size() - 1 ||
          text[end] != kDelimiter) {
        return {offset,
                {"A data field must directly follow its correct length", kFormatError,
                 static_cast<Tag>(tag)}};
      }
    } else if (is_overflow(text, equal_sign + 1, end) && is_integer_field(tag)) {
      return {offset, {"An integer must fit in 32 bits", kFormatError, static_cast<Tag>(tag)}};
    }
    previous_tag = tag;
    previous_value = parse_number(text, equal_sign + 1, end);
    offset = end + 1;
  }
}

bool has_valid_checksum(const std::string& text) {
  const std::size_t offset = text.rfind("10=");
  return offset != std::string::npos && text.back() == kDelimiter &&
         parse_number(text, offset + 3, text.size() - 1) ==
             std::accumulate(text.begin(), text.begin() + offset, 0,
                             [](int sum, unsigned char byte) { return (sum + byte) % 256; });
}

SessionError find_dictionary_error(const FIX::Message& message) {
  using Code = SessionRejectCode;
  // QuickFIX's dictionary requires no header field.
  for (const Tag tag : {Tag::kSenderCompId, Tag::kTargetCompId, Tag::kSendingTime}) {
    if (!message.getHeader().isSetField(static_cast<int>(tag))) {
      return {"Required tag missing", Code::kRequiredTagMissing, tag};
    }
  }
  const auto convert_error = [](const auto& error, Code code) {
    return SessionError{error.type, code, static_cast<Tag>(error.field)};
  };
  try {
    get_dictionary().validate(message);
  } catch (const FIX::InvalidTagNumber& error) {
    return convert_error(error, Code::kInvalidTagNumber);
  } catch (const FIX::RequiredTagMissing& error) {
    return convert_error(error, Code::kRequiredTagMissing);
  } catch (const FIX::TagNotDefinedForMessage& error) {
    return convert_error(error, Code::kTagNotDefinedForMessage);
  } catch (const FIX::NoTagValue& error) {
    return convert_error(error, Code::kTagWithoutValue);
  } catch (const FIX::IncorrectTagValue& error) {
    return convert_error(error, Code::kIncorrectValue);
  } catch (const FIX::IncorrectDataFormat& error) {
    return convert_error(error, Code::kIncorrectDataFormat);
  } catch (const FIX::RepeatedTag& error) {
    return convert_error(error, Code::kRepeatedTag);
  } catch (const FIX::TagOutOfOrder& error) {
    return convert_error(error, Code::kTagOutOfOrder);
  } catch (const FIX::RepeatingGroupCountMismatch& error) {
    return convert_error(error, Code::kIncorrectGroupCount);
  } catch (const FIX::InvalidMessageType& error) {
    return {error.type, Code::kInvalidMsgType};
  } catch (const FIX::Exception& error) {
    return {error.what()};
  }
  for (const int tag : kUnsupportedTags) {
    if (message.getHeader().isSetField(tag) || message.isSetField(tag) ||
        message.getTrailer().isSetField(tag)) {
      return {"The field is not supported", Code::kOther, static_cast<Tag>(tag)};
    }
  }
  return {};
}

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

DecodedMessage decode_text(const std::string& text, bool is_truncated, bool must_validate) {
  InvalidField field = find_invalid_field(text);
  if (is_truncated) {
    field.error = {"The message exceeds " + std::to_string(kMaxMessageSize) + " bytes"};
  } else if (!field.error.text.empty() && !has_valid_checksum(text)) {
    return {{}, {"CheckSum is wrong"}};
  }
  try {
    if (field.error.text.empty()) {
      const FIX::Message message{text, get_dictionary()};
      return {convert_message(message),
              must_validate ? find_dictionary_error(message) : SessionError{}};
    }
    // The message is intact, so its resend would be the same. Ignoring it would block the session.
    return {convert_message(FIX::Message{text.substr(0, field.offset), get_dictionary(), false}),
            field.error};
  } catch (const FIX::InvalidMessage& error) {
    return {{}, {error.what()}};
  }
}

/// Returns an empty string if `text` has no MsgType.
std::string find_message_type(const std::string& text) {
  try {
    return FIX::identifyType(text);
  } catch (const FIX::MessageParseError&) {
    return "";
  }
}

}  // namespace

int get_number(const Message& message, Tag tag) {
  const std::string text = get_field(message, tag);
  const std::int64_t number = parse_number(text, 0, text.size());
  return number == kOverflow ? -1 : static_cast<int>(number);
}

DecodedMessage decode_message(const InboundMessage& input) {
  return decode_text(input.text, input.is_truncated, /*must_validate=*/true);
}

Message parse_message(const std::string& text) {
  return decode_text(text, /*is_truncated=*/false, /*must_validate=*/false).fields;
}

std::string encode_message(const Message& fields) {
  FIX::Message message;
  message.getHeader().setField(FIX::BeginString{kBeginString});
  for (const auto& field : fields) {
    FIX::FieldMap& body = message;
    FIX::FieldMap& section = is_body_field(field.first) ? body : message.getHeader();
    if (!field.second.empty()) {
      section.setField(static_cast<int>(field.first), field.second);
    }
  }
  return message.toString();
}

bool is_session_message(const std::string& text) {
  return FIX::Message::isAdminMsgType(FIX::MsgType{find_message_type(text)});
}

bool is_cancel_message(const std::string& text) {
  const std::string type = find_message_type(text);
  return type == message_type::kOrderCancelRequest || type == message_type::kOrderMassCancelRequest;
}

bool may_reduce_orders(const std::string& text) {
  return is_cancel_message(text) ||
         find_message_type(text) == message_type::kOrderCancelReplaceRequest;
}

std::chrono::system_clock::time_point parse_timestamp(const std::string& text) {
  constexpr time_t kMaxSeconds = 7'258'118'399;  // Differences in nanoseconds must not overflow.
  try {
    const FIX::UtcTimeStamp timestamp = FIX::UtcTimeStampConvertor::convert(text);
    return std::chrono::system_clock::from_time_t(
               std::max<time_t>(0, std::min(timestamp.getTimeT(), kMaxSeconds))) +
           std::chrono::milliseconds{timestamp.getMillisecond()};
  } catch (const FIX::FieldConvertError&) {
    return {};
  }
}

bool is_body_field(Tag tag) {
  const int number = static_cast<int>(tag);
  return !FIX::Message::isHeaderField(number, &get_dictionary()) &&
         !FIX::Message::isTrailerField(number);
}

Message reverse_route(const Message& request) {
  Message fields;
  const auto copy_field = [&](Tag source_tag, Tag destination_tag) {
    if (request.count(source_tag) > 0) {
      fields.emplace(destination_tag, request.at(source_tag));
    }
  };
  for (const auto& tags : kRoutingTags) {
    copy_field(tags.first, tags.second);
    copy_field(tags.second, tags.first);
  }
  return fields;
}

std::string describe_tag(Tag tag) {
  std::string name = "field";
  get_dictionary().getFieldName(static_cast<int>(tag), name);
  return name + " (" + std::to_string(static_cast<int>(tag)) + ")";
}

}  // namespace fix
}  // namespace kestrel
