#pragma once

#include "client/client_tap.h"
#include "client/client_transport.h"
#include "wire/ouch.h"

namespace kestrel {

/// The unwritten output of one connection. Requests are encoded in place; capacity grows on demand.
class RequestWriter {
 public:
  explicit RequestWriter(ClientTap* tap) : tap_{tap} {}

  template <typename Request>
  void append_request(const Request& request) {
    const MutableBytes output = reserve_bytes(ouch::kMaxPacketSize<Request>);
    const std::size_t packet_size = ouch::encode_packet(request, output);
    end_offset_ += packet_size;
    if (tap_ != nullptr) {
      tap_->on_request(output.first(packet_size).subspan(soup::kHeaderSize));
    }
  }

  void append_login(const soup::LoginRequest& request);
  void append_debug(std::string_view text);
  void append_empty_packet(soup::PacketType type);

  /// Returns the number of bytes that `transport` took.
  std::size_t write_to(ClientTransport& transport);
  void clear();

  [[nodiscard]] std::size_t get_size() const { return end_offset_ - begin_offset_; }
  /// Counts the bytes written since the last `clear`.
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }

 private:
  MutableBytes reserve_bytes(std::size_t size) {
    if (buffer_.size() - end_offset_ < size) [[unlikely]] {
      grow_buffer(size);
    }
    return {buffer_.data() + end_offset_, size};
  }

  void append_packet(Bytes packet);
  void grow_buffer(std::size_t free_size);

  ClientTap* tap_;
  ByteBuffer buffer_;
  std::size_t begin_offset_ = 0;
  std::size_t end_offset_ = 0;
  std::uint64_t written_size_ = 0;
};

}  // namespace kestrel
