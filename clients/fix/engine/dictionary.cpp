#include "fix/engine/dictionary.h"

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

struct FieldPosition {
  int tag = 0;
  std::size_t offset = 0;
};

/// Returns -1 unless the range holds a non-negative integer.
int parse_number(const std::string& text, std::size_t begin, std::size_t end) {
  int number = 0;
  const bool is_valid = FIX::IntConvertor::convert(text.substr(begin, end - begin), number);
  return is_valid && number >= 0 ? number : -1;
}

/// QuickFIX reads as many bytes as a data field's length says, even beyond the end of `text`.
/// Returns the first data field with a missing or wrong length, or a tag of 0.
FieldPosition find_invalid_data_field(const std::string& text) {
  int previous_tag = 0;
  int previous_value = -1;
  for (std::size_t offset = 0; offset < text.size();) {
    const std::size_t equal_sign = text.find('=', offset);
    std::size_t end = text.find(kDelimiter, equal_sign);
    if (end == std::string::npos) {
      break;
    }
    const int tag = parse_number(text, offset, equal_sign);
    if (get_dictionary()->isDataField(tag)) {
      const int length_tag = tag == FIX::FIELD::Signature ? FIX::FIELD::SignatureLength : tag - 1;
      end = equal_sign + 1 + previous_value;
      if (previous_tag != length_tag || previous_value < 0 || end >= text.size() - 1 ||
          text[end] != kDelimiter) {
        return {tag, offset};
      }
    }
    previous_tag = tag;
    previous_value = parse_number(text, equal_sign + 1, end);
    offset = end + 1;
  }
  return {};
}

bool has_valid_checksum(const std::string& text) {
  const std::size_t offset = text.rfind("10=");
  return offset != std::string::npos &&
         parse_number(text, offset + 3, text.size() - 1) ==
             std::accumulate(text.begin(), text.begin() + offset, 0,
                             [](int sum, unsigned char byte) { return (sum + byte) % 256; });
}

}  // namespace

const std::shared_ptr<FIX::DataDictionary>& get_dictionary() {
  static const auto dictionary = [] {
    std::istringstream stream{kDictionaryText};
    return std::make_shared<FIX::DataDictionary>(stream);
  }();
  return dictionary;
}

DecodedMessage decode_message(const std::string& text) {
  const FieldPosition invalid_field = find_invalid_data_field(text);
  if (invalid_field.tag == 0) {
    return {FIX::Message{text, *get_dictionary()}};
  }
  if (!has_valid_checksum(text)) {
    throw FIX::InvalidMessage{"CheckSum is wrong"};
  }
  // The message is intact, so its resend would be the same. Ignoring it would block the session.
  FIX::Message message{text.substr(0, invalid_field.offset), *get_dictionary(), false};
  message.setField(invalid_field.tag, "");
  return {message, invalid_field.tag};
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
  try {
    return FIX::Message::isAdminMsgType(FIX::identifyType(text));
  } catch (const FIX::MessageParseError&) {
    return false;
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
