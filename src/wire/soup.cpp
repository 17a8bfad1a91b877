#include "wire/soup.h"

#include <charconv>
#include <string>

namespace kestrel::soup {
namespace {

using SequenceText = PaddedText<20>;

struct SessionPositionLayout {
  SessionName session_name;
  SequenceText sequence_number;
};

struct LoginRequestLayout {
  Username username;
  Password password;
  SessionPositionLayout position;
};

static_assert(sizeof(SessionPositionLayout) == 30);
static_assert(sizeof(LoginRequestLayout) == 46);

template <std::size_t Size>
std::string_view trim_both_ends(const PaddedText<Size>& padded) {
  const std::string_view text = trim_text(padded);
  return text.substr(std::min(text.find_first_not_of(' '), text.size()));
}

template <typename Text>
Text align_right(std::string_view text) {
  Text padded;
  padded.fill(' ');
  std::copy_backward(text.begin(), text.end(), padded.end());
  return padded;
}

SessionPositionLayout encode_position(const SessionName& name, std::uint64_t sequence_number) {
  return {align_right<SessionName>(trim_text(name)),
          align_right<SequenceText>(std::to_string(sequence_number))};
}

/// A blank sequence number means 0.
DecodeResult<LoginAccepted> decode_position(const SessionPositionLayout& layout) {
  LoginAccepted position{*pad_text<SessionName>(trim_both_ends(layout.session_name)), 0};
  const std::string_view digits = trim_both_ends(layout.sequence_number);
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), position.sequence_number);
  if (!digits.empty() && (error != std::errc{} || end != digits.end())) {
    return tl::unexpected{DecodeError::kInvalidSequenceNumber};
  }
  return position;
}

/// Moves bytes from `source` until `target` has `size` bytes. Returns whether it has that many.
bool fill_buffer(ByteBuffer& target, std::size_t size, Bytes& source) {
  const std::size_t count = std::min(size - std::min(size, target.size()), source.size());
  append_bytes(target, source.first(count));
  source = source.subspan(count);
  return target.size() >= size;
}

}  // namespace

const char* get_error_message(DecodeError error) {
  switch (error) {
    case DecodeError::kZeroLength:
      return "SoupBinTCP packet length is 0";
    case DecodeError::kOversizedPacket:
      return "SoupBinTCP payload exceeds 1024 bytes";
    case DecodeError::kInvalidLoginSize:
      return "SoupBinTCP login packet has the wrong length";
    case DecodeError::kInvalidSequenceNumber:
      return "SoupBinTCP sequence number is not an unsigned 64-bit decimal";
  }
  return "unknown SoupBinTCP error";
}

DecodeResult<LoginRequest> decode_login_request(Bytes payload) {
  if (payload.size() != sizeof(LoginRequestLayout)) {
    return tl::unexpected{DecodeError::kInvalidLoginSize};
  }
  const auto layout = load_value<LoginRequestLayout>(payload);
  return decode_position(layout.position).map([&](const LoginAccepted& position) {
    return LoginRequest{layout.username, layout.password, position.session_name,
                        position.sequence_number};
  });
}

DecodeResult<LoginAccepted> decode_login_accepted(Bytes payload) {
  if (payload.size() != sizeof(SessionPositionLayout)) {
    return tl::unexpected{DecodeError::kInvalidLoginSize};
  }
  return decode_position(load_value<SessionPositionLayout>(payload));
}

DecodeResult<LoginRejectReason> decode_login_rejected(Bytes payload) {
  if (payload.size() != sizeof(LoginRejectReason)) {
    return tl::unexpected{DecodeError::kInvalidLoginSize};
  }
  return load_value<LoginRejectReason>(payload);
}

void append_packet(ByteBuffer& output, PacketType type, Bytes payload) {
  KESTREL_ASSERT(payload.size() <= kMaxPayloadSize, "payload has {} bytes", payload.size());
  std::array<std::byte, kHeaderSize> header;
  encode_header(type, payload.size(), header.data());
  append_bytes(output, header);
  append_bytes(output, payload);
}

void append_login_request(ByteBuffer& output, const LoginRequest& request) {
  const LoginRequestLayout layout{request.username, request.password,
                                  encode_position(request.session_name, request.sequence_number)};
  append_packet(output, PacketType::kLoginRequest, to_bytes(layout));
}

void append_login_accepted(ByteBuffer& output, const LoginAccepted& accepted) {
  append_packet(output, PacketType::kLoginAccepted,
                to_bytes(encode_position(accepted.session_name, accepted.sequence_number)));
}

void append_login_rejected(ByteBuffer& output, LoginRejectReason reason) {
  append_packet(output, PacketType::kLoginRejected, to_bytes(reason));
}

void append_debug(ByteBuffer& output, std::string_view text) {
  const std::string_view truncated_text = text.substr(0, kMaxPayloadSize);
  append_packet(output, PacketType::kDebug, std::as_bytes(std::span{truncated_text}));
}

DecodeResult<bool> PacketReader::extend_partial_packet(Bytes& bytes) {
  if (!fill_buffer(partial_packet_, kLengthSize, bytes)) {
    return false;
  }
  const std::size_t packet_size = get_packet_size(partial_packet_);
  return validate_size(packet_size).map([&] {
    return fill_buffer(partial_packet_, packet_size, bytes);
  });
}

}  // namespace kestrel::soup
