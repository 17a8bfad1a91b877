#include "fix/message_framer.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <utility>

namespace kestrel::fix {
namespace {

constexpr char kDelimiter = '\x01';
constexpr std::string_view kBodyLengthPrefix = "\0019=";
constexpr std::string_view kCheckSumPrefix = "\00110=";
constexpr std::string_view kPossDupField = "\00143=Y\001";
// A resend adds PossDupFlag and OrigSendingTime, which must not make a message too large.
constexpr std::size_t kMaxResentMessageSize = kMaxMessageSize + 64;

/// Returns the offset after the first field from `offset` that starts with `prefix`, or 0.
std::size_t find_field_end(std::string_view text, std::string_view prefix, std::size_t offset) {
  const std::size_t start = text.find(prefix, offset);
  const std::size_t end = start == text.npos ? start : text.find(kDelimiter, start + 1);
  return end == text.npos ? 0 : end + 1;
}

InboundMessage make_message(std::string_view text) {
  const std::size_t max_size =
      text.find(kPossDupField) == text.npos ? kMaxMessageSize : kMaxResentMessageSize;
  return {.text = std::string{text.substr(0, max_size)}, .is_truncated = text.size() > max_size};
}

}  // namespace

Result<> MessageFramer::split_messages(std::string_view input,
                                       std::vector<InboundMessage>& messages) {
  buffer_ += input;
  std::string_view rest = buffer_;
  Result<bool> result = true;
  while (result.value_or(false)) {
    result = read_message(rest, messages);
  }
  buffer_.erase(0, buffer_.size() - rest.size());
  KESTREL_RETURN_IF_ERROR(result);
  if (buffer_.size() > 2 * kMaxResentMessageSize) {
    return make_error("a message exceeds {} bytes, and its BodyLength (9) is missing or wrong",
                      kMaxMessageSize);
  }
  return {};
}

Result<bool> MessageFramer::read_message(std::string_view& input,
                                         std::vector<InboundMessage>& messages) {
  if (has_oversized_message()) {
    const std::size_t size = std::min(discard_size_, input.size());
    input.remove_prefix(size);
    discard_size_ -= size;
    const std::size_t end = find_field_end(input, kCheckSumPrefix, 0);
    if (end != 0) {
      messages.push_back({.text = std::exchange(oversized_prefix_, {}), .is_truncated = true});
      input.remove_prefix(end);
    }
    return end != 0;
  }
  const std::size_t start = input.find("8=");
  if (start == input.npos) {
    return false;
  }
  input.remove_prefix(start);
  const std::size_t body_start = find_field_end(input, kBodyLengthPrefix, 0);
  if (body_start == 0) {
    return false;
  }
  std::uint32_t body_size = 0;
  const char* const length_end = &input[body_start - 1];
  const auto [parsed_end, error] = std::from_chars(
      &input[input.find(kBodyLengthPrefix) + kBodyLengthPrefix.size()], length_end, body_size);
  if (error != std::errc{} || parsed_end != length_end) {
    return make_error("BodyLength (9) is malformed");
  }
  const std::size_t trailer_start = body_start + body_size - 1;
  if (std::min(trailer_start, input.size()) > kMaxResentMessageSize) {
    oversized_prefix_ = input.substr(0, kMaxMessageSize);
    discard_size_ = trailer_start;
    return true;
  }
  const std::size_t end = find_field_end(input, kCheckSumPrefix, trailer_start);
  if (end != 0) {
    messages.push_back(make_message(input.substr(0, end)));
    input.remove_prefix(end);
  }
  return end != 0;
}

}  // namespace kestrel::fix
