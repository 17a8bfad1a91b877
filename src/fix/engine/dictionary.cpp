#include "fix/engine/dictionary.h"

#include <algorithm>
#include <climits>
#include <cstdint>
#include <numeric>
#include <sstream>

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

constexpr std::int64_t kOverflow = std::int64_t{INT_MAX} + 1;

struct InvalidField {
  std::size_t offset = 0;
  SessionError error;
};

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
  get_dictionary()->getFieldType(tag, type);
  return tag == FIX::FIELD::CheckSum || type == FIX::TYPE::Int || type == FIX::TYPE::SeqNum ||
         type == FIX::TYPE::Length || type == FIX::TYPE::NumInGroup;
}

/// Returns the first field that QuickFIX must not parse, or else the end of the last complete
/// field. It would read as many bytes as a data field's length says, even beyond `text`.
InvalidField find_invalid_field(const std::string& text) {
  constexpr int kFormatError = FIX::SessionRejectReason_INCORRECT_DATA_FORMAT_FOR_VALUE;
  int previous_tag = 0;
  std::int64_t previous_value = -1;
  for (std::size_t offset = 0;;) {
    const std::size_t equal_sign = text.find('=', offset);
    std::size_t end = text.find(kDelimiter, equal_sign);
    if (end == std::string::npos) {
      return {offset};
    }
    if (is_overflow(text, offset, equal_sign)) {
      return {offset,
              {FIX::SessionRejectReason_INVALID_TAG_NUMBER_TEXT,
               FIX::SessionRejectReason_INVALID_TAG_NUMBER}};
    }
    const auto tag = static_cast<int>(parse_number(text, offset, equal_sign));
    if (get_dictionary()->isDataField(tag)) {
      const int length_tag = tag == FIX::FIELD::Signature ? FIX::FIELD::SignatureLength : tag - 1;
      end = equal_sign + 1 + previous_value;
      if (previous_tag != length_tag || previous_value < 0 || end >= text.size() - 1 ||
          text[end] != kDelimiter) {
        return {offset,
                {"A data field must directly follow its correct length", kFormatError, tag}};
      }
    } else if (is_overflow(text, equal_sign + 1, end) && is_integer_field(tag)) {
      return {offset, {"An integer must fit in 32 bits", kFormatError, tag}};
    }
    previous_tag = tag;
    previous_value = parse_number(text, equal_sign + 1, end);
    offset = end + 1;
  }
}

/// QuickFIX's dictionary requires no header field.
SessionError find_header_error(const FIX::Header& header) {
  for (const int tag :
       {FIX::FIELD::SenderCompID, FIX::FIELD::TargetCompID, FIX::FIELD::SendingTime}) {
    if (!header.isSetField(tag)) {
      return {FIX::SessionRejectReason_REQUIRED_TAG_MISSING_TEXT,
              FIX::SessionRejectReason_REQUIRED_TAG_MISSING, tag};
    }
  }
  return {};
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

const std::shared_ptr<FIX::DataDictionary>& get_dictionary() {
  static const auto dictionary = [] {
    std::istringstream stream{kDictionaryText};
    return std::make_shared<FIX::DataDictionary>(stream);
  }();
  return dictionary;
}

bool has_valid_checksum(const std::string& text) {
  const std::size_t offset = text.rfind("10=");
  return offset != std::string::npos && text.back() == kDelimiter &&
         parse_number(text, offset + 3, text.size() - 1) ==
             std::accumulate(text.begin(), text.begin() + offset, 0,
                             [](int sum, unsigned char byte) { return (sum + byte) % 256; });
}

DecodedMessage decode_message(const std::string& text, bool is_truncated) {
  InvalidField field = find_invalid_field(text);
  if (is_truncated) {
    field.error = {"The message exceeds " + std::to_string(kMaxMessageSize) + " bytes",
                   FIX::SessionRejectReason_OTHER};
  } else if (field.error.text.empty()) {
    DecodedMessage decoded{FIX::Message{text, *get_dictionary()}};
    decoded.error = find_header_error(decoded.message.getHeader());
    return decoded;
  } else if (!has_valid_checksum(text)) {
    throw FIX::InvalidMessage{"CheckSum is wrong"};
  }
  // The message is intact, so its resend would be the same. Ignoring it would block the session.
  return {FIX::Message{text.substr(0, field.offset), *get_dictionary(), false}, field.error};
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

Message parse_message(const std::string& text) {
  try {
    return convert_message(decode_message(text).message);
  } catch (const FIX::InvalidMessage&) {
    return {};
  }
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

bool is_day_bound_request(const std::string& text) {
  const std::string type = find_message_type(text);
  return type == message_type::kNewOrderSingle ||
         type == message_type::kOrderCancelReplaceRequest ||
         type == message_type::kOrderMassCancelRequest;
}

bool is_logout_message(const std::string& text) {
  return find_message_type(text) == FIX::MsgType_Logout;
}

SendingTime find_sending_time(const std::string& text) {
  const std::string prefix = kDelimiter + std::string{"52="};
  const std::size_t field_offset = text.find(prefix);
  if (field_offset == std::string::npos) {
    return {};
  }
  const std::size_t offset = field_offset + prefix.size();
  const std::string value = text.substr(offset, text.find(kDelimiter, offset) - offset);
  try {
    const FIX::UtcTimeStamp timestamp = FIX::UtcTimeStampConvertor::convert(value);
    if (timestamp.getYear() < 2000 || timestamp.getYear() > 2099) {
      return {};  // Arithmetic in nanoseconds could overflow.
    }
    return {std::chrono::system_clock::from_time_t(timestamp.getTimeT()) +
                std::chrono::milliseconds{timestamp.getMillisecond()},
            std::chrono::milliseconds{value.find('.') == std::string::npos ? 1000 : 1}};
  } catch (const FIX::FieldConvertError&) {
    return {};
  }
}

bool is_body_field(Tag tag) {
  const int number = static_cast<int>(tag);
  return !FIX::Message::isHeaderField(number, get_dictionary().get()) &&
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
  get_dictionary()->getFieldName(static_cast<int>(tag), name);
  return name + " (" + std::to_string(static_cast<int>(tag)) + ")";
}

}  // namespace fix
}  // namespace kestrel
