#include "stream/server/journal_copy_server.h"

#include <bit>

#include "stream/client/retry_timer.h"

namespace kestrel {
namespace {

struct FilePart {
  std::uint32_t file_size = 0;
  ByteBuffer bytes;
};

Result<FilePart> read_part(DiskReader& disk, const std::string& name, std::uint64_t offset,
                           std::size_t size) {
  const auto file = disk.open_file(name);
  KESTREL_RETURN_IF_ERROR(file);
  const auto file_size = (*file)->get_size();
  KESTREL_RETURN_IF_ERROR(file_size);
  FilePart part{static_cast<std::uint32_t>(*file_size), ByteBuffer(size)};
  const auto read_size = (*file)->read(offset, part.bytes);
  KESTREL_RETURN_IF_ERROR(read_size);
  part.bytes.resize(*read_size);
  return part;
}

}  // namespace

bool JournalCopyServer::on_request(const Datagram& datagram, MonotonicTime now, bool is_leader) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<JournalCopyRequest>(payload);
  const NodeId peer = datagram.source;
  if (!request || !payload.empty() || peer.role != Role::kSequencer || request->chunk_size == 0 ||
      request->chunk_size > context_.config.get_max_payload_size() - sizeof(JournalCopyReply) ||
      request->chunk_size * std::bit_width(request->chunk_mask) > kMaxRequestSize) {
    return false;
  }
  const auto part = std::make_shared<FilePart>();
  const auto send_chunks = [&transport = context_.transport, request = *request, peer, part,
                            is_leader] {
    JournalCopyReply reply{request.request_time, request.file_range};
    reply.is_leader = is_leader;
    if (part->bytes.empty()) {
      transport.send(peer, kJournalCopyReplyKind, to_bytes(reply), {});
    }
    reply.file_size = part->file_size;
    for (std::size_t start = 0; start < part->bytes.size(); start += request.chunk_size) {
      if ((request.chunk_mask >> (start / request.chunk_size) & 1) != 0) {
        reply.offset = static_cast<std::uint32_t>(request.offset + start);
        transport.send(peer, kJournalCopyReplyKind, to_bytes(reply),
                       Bytes{part->bytes}.subspan(
                           start, std::min(request.chunk_size, part->bytes.size() - start)));
      }
    }
  };
  const SequenceRange range = request->file_range;
  if (catalog_.find_next_closed_file(range.after) != range ||
      catalog_.get_missing_end(range.last) > range.after) {
    send_chunks();
    return true;
  }
  const auto read_file =
      [&disk = disk_, part, offset = request->offset,
       size = request->chunk_size * std::bit_width(request->chunk_mask),
       name = catalog_.get_layout().format_name(range.last, JournalFileKind::kClosed)](
          TradeJournalReader& /*reader*/) {
        *part = read_part(disk, name, offset, size).value_or(FilePart{});
      };
  reads_.add_read(peer, {read_file, send_chunks, now + RetryTimer::kMaxTimeout});
  return true;
}

}  // namespace kestrel
