#include "client/request_writer.h"

#include <algorithm>

namespace kestrel {

void RequestWriter::append_login(const soup::LoginRequest& request) {
  ByteBuffer packet;
  soup::append_login_request(packet, request);
  append_packet(packet);
}

void RequestWriter::append_debug(std::string_view text) {
  ByteBuffer packet;
  soup::append_debug(packet, text);
  append_packet(packet);
}

void RequestWriter::append_packet(Bytes packet) {
  std::ranges::copy(packet, reserve_bytes(packet.size()).begin());
  end_offset_ += packet.size();
}

void RequestWriter::append_empty_packet(soup::PacketType type) {
  soup::encode_header(type, 0, reserve_bytes(soup::kHeaderSize).data());
  end_offset_ += soup::kHeaderSize;
}

std::size_t RequestWriter::write_to(ClientTransport& transport) {
  const std::size_t written_size = transport.write({buffer_.data() + begin_offset_, get_size()});
  begin_offset_ += written_size;
  written_size_ += written_size;
  if (begin_offset_ >= get_size()) {  // Compaction copies no more bytes than were written.
    std::memmove(buffer_.data(), buffer_.data() + begin_offset_, get_size());
    end_offset_ -= begin_offset_;
    begin_offset_ = 0;
  }
  return written_size;
}

void RequestWriter::clear() {
  begin_offset_ = 0;
  end_offset_ = 0;
  written_size_ = 0;
}

void RequestWriter::grow_buffer(std::size_t free_size) {
  buffer_.resize(std::max(2 * buffer_.size(), end_offset_ + free_size));
}

}  // namespace kestrel
