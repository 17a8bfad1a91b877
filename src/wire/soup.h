#pragma once

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <optional>
#include <string_view>
#include <tl/expected.hpp>
#include <utility>

#include "core/bytes.h"
#include "core/padded_text.h"

/// SoupBinTCP 3.00 framing and login packets, for both directions. See docs/protocol.md.
namespace kestrel::soup {

enum class PacketType : char {
  kLoginRequest = 'L',
  kUnsequencedData = 'U',
  kClientHeartbeat = 'R',
  kLogoutRequest = 'O',
  kLoginAccepted = 'A',
  kLoginRejected = 'J',
  kSequencedData = 'S',
  kServerHeartbeat = 'H',
  kEndOfSession = 'Z',
  kDebug = '+',
};

enum class LoginRejectReason : char { kNotAuthorized = 'A', kSessionUnavailable = 'S' };

enum class DecodeError : std::uint8_t {
  kZeroLength,
  kOversizedPacket,
  kInvalidLoginSize,
  kInvalidSequenceNumber,
};

template <typename Value = void>
using DecodeResult = tl::expected<Value, DecodeError>;

[[nodiscard]] const char* get_error_message(DecodeError error);

inline constexpr std::size_t kLengthSize = 2;
inline constexpr std::size_t kHeaderSize = kLengthSize + 1;
inline constexpr std::size_t kMaxPayloadSize = 1024;
inline constexpr std::size_t kMaxPacketSize = kHeaderSize + kMaxPayloadSize;

/// Has trailing spaces in memory. Decoders accept padding at either end.
using SessionName = PaddedText<10>;
inline constexpr SessionName kBlankSessionName = *pad_text<SessionName>("");
/// Requests a new session of the login's first account, unless another session has had that account
/// since the epoch in the sequence number.
inline constexpr SessionName kConditionalSessionName = *pad_text<SessionName>("IFEPOCH");

struct Packet {
  PacketType type{};  // May be a character that has no enumerator.
  Bytes payload;
};

struct LoginRequest {
  Username username{};  // As sent: the gateway folds the case of both credentials.
  Password password{};
  SessionName session_name = kBlankSessionName;
  std::uint64_t sequence_number = 1;  // Of the next sequenced packet that the client needs.

  bool operator==(const LoginRequest&) const = default;
};

/// The text of a client's debug packet that requests a Rejected for each account that moves. Every
/// gateway accepts a debug packet, whereas it rejects a query with an option that it does not know.
inline constexpr std::string_view kReportMovesText = "report_moves";
/// Requests ouch::TradingStatus for the rest of the session.
inline constexpr std::string_view kReportStatusText = "report_status";
/// A debug packet behind a Login Request that requests Server Heartbeats while the login waits.
/// Other clients may take the first packet for the answer.
inline constexpr std::string_view kReportWaitsText = "report_waits";
/// Starts a debug packet behind a Login Request. The client's token follows in hexadecimal.
inline constexpr std::string_view kClientTokenPrefix = "client_token=";
/// Starts a debug packet behind a Login Request. The UserRefIdx values of the accounts that the new
/// session must not take follow in decimal, separated by commas.
inline constexpr std::string_view kExcludeAccountsPrefix = "exclude_accounts=";

struct LoginAccepted {
  SessionName session_name = kBlankSessionName;
  std::uint64_t sequence_number = 1;  // Of the next sequenced packet that the gateway sends.

  bool operator==(const LoginAccepted&) const = default;
};

[[nodiscard]] DecodeResult<LoginRequest> decode_login_request(Bytes payload);
[[nodiscard]] DecodeResult<LoginAccepted> decode_login_accepted(Bytes payload);
[[nodiscard]] DecodeResult<LoginRejectReason> decode_login_rejected(Bytes payload);

/// Writes the kHeaderSize bytes that precede a payload of `payload_size` bytes.
inline void encode_header(PacketType type, std::size_t payload_size, std::byte* output) {
  boost::endian::store_big_u16(reinterpret_cast<unsigned char*>(output), payload_size + 1);
  output[kLengthSize] = static_cast<std::byte>(type);
}

/// Returns the size, header included, of the packet whose length field starts `bytes`.
[[nodiscard]] inline std::size_t get_packet_size(Bytes bytes) {
  return kLengthSize + boost::endian::big_to_native(load_value<std::uint16_t>(bytes));
}

void append_packet(ByteBuffer& output, PacketType type, Bytes payload = {});
void append_login_request(ByteBuffer& output, const LoginRequest& request);
void append_login_accepted(ByteBuffer& output, const LoginAccepted& accepted);
void append_login_rejected(ByteBuffer& output, LoginRejectReason reason);
/// Truncates `text` to kMaxPayloadSize.
void append_debug(ByteBuffer& output, std::string_view text);

/// Splits one TCP byte stream into packets. Copies only a packet that spans two reads.
class PacketReader {
 public:
  /// Calls `handler(const Packet&)` for each complete packet; the payload is valid during that
  /// call. If the handler returns false, the rest of `bytes` is discarded and this object is not
  /// accessed again, so the handler may have destroyed it. An error is fatal for the connection.
  template <typename Handler>
  [[nodiscard]] DecodeResult<> read_packets(Bytes bytes, Handler&& handler) {
    if (!partial_packet_.empty()) {
      const DecodeResult<bool> is_complete = extend_partial_packet(bytes);
      if (!is_complete) {
        return tl::unexpected{is_complete.error()};
      }
      if (!*is_complete) {
        return {};
      }
      ByteBuffer packet;
      packet.swap(partial_packet_);
      if (!handler(make_packet(packet))) {
        return {};
      }
      partial_packet_.swap(packet);  // Keeps the capacity; the contents are overwritten below.
    }
    while (bytes.size() >= kLengthSize) {
      const std::size_t packet_size = get_packet_size(bytes);
      if (const DecodeResult<> result = validate_size(packet_size); !result) [[unlikely]] {
        return result;
      }
      if (bytes.size() < packet_size) {
        break;
      }
      if (!handler(make_packet(bytes.first(packet_size)))) {
        return {};
      }
      bytes = bytes.subspan(packet_size);
    }
    partial_packet_.assign(bytes.begin(), bytes.end());
    return {};
  }

  /// For looking ahead: returns the suffix of `bytes`, the next input, that starts with a packet.
  /// Returns no bytes if the length of the partial packet is unknown.
  [[nodiscard]] Bytes skip_partial_packet(Bytes bytes) const {
    if (partial_packet_.size() < kLengthSize) {
      return partial_packet_.empty() ? bytes : Bytes{};
    }
    const std::size_t missing_size = get_packet_size(partial_packet_) - partial_packet_.size();
    return bytes.subspan(std::min(missing_size, bytes.size()));
  }

  /// Removes the first packet from `bytes`. Returns std::nullopt if it is incomplete or invalid.
  [[nodiscard]] static std::optional<Packet> consume_packet(Bytes& bytes) {
    const std::size_t packet_size = bytes.size() < kLengthSize ? 0 : get_packet_size(bytes);
    if (!validate_size(packet_size) || packet_size > bytes.size()) {
      return std::nullopt;
    }
    return make_packet(std::exchange(bytes, bytes.subspan(packet_size)).first(packet_size));
  }

  [[nodiscard]] bool has_partial_packet() const { return !partial_packet_.empty(); }

  /// Discards a partial packet, for reuse on a new connection.
  void reset() { partial_packet_.clear(); }

 private:
  static Packet make_packet(Bytes packet) {
    return {static_cast<PacketType>(packet[kLengthSize]), packet.subspan(kHeaderSize)};
  }

  static DecodeResult<> validate_size(std::size_t packet_size) {
    if (packet_size < kHeaderSize) {
      return tl::unexpected{DecodeError::kZeroLength};
    }
    if (packet_size > kMaxPacketSize) {
      return tl::unexpected{DecodeError::kOversizedPacket};
    }
    return {};
  }

  /// Moves a prefix of `bytes` to the partial packet. Returns whether that completed it.
  DecodeResult<bool> extend_partial_packet(Bytes& bytes);

  ByteBuffer partial_packet_;
};

}  // namespace kestrel::soup
