#include "checker/engine_log_route.h"

#include <algorithm>
#include <list>

#include "channel/channel_command.h"
#include "checker/log_reader.h"
#include "io/http_client.h"
#include "replication/committed_log_reader.h"
#include "storage/posix_disk.h"
#include "stream/send_array.h"
#include "wire/order_messages.h"

namespace kestrel::history {
namespace {

constexpr const char* kPath = "/internal/v1/engine-log";
constexpr WorkerPool kPool{1};
constexpr std::size_t kMaxScannedBytes = 4 << 20;  // For one page.
constexpr std::size_t kMaxReaderCount = 64;

/// A body has this header, and then an EntryHeader and its messages for each entry that has any.
struct PageHeader {
  std::uint64_t next_index = 0;
  std::uint64_t is_full = 0;
};

struct EntryHeader {
  LogTime time;
  CommandTag tag{};
  std::uint16_t padding = 0;
  std::uint32_t size = 0;
};

/// Selects every message that is not one of the frequent requests of a single account.
bool is_selected(Bytes message, AccountFilter accounts) {
  switch (get_message_type(message)) {
    case MessageType::kEnterRequest:
      return accounts.selects(load_value<EnterRequest>(message).account_id);
    case MessageType::kReplaceRequest:
      return accounts.selects(load_value<ReplaceRequest>(message).account_id);
    case MessageType::kCancelRequest:
      return accounts.selects(load_value<CancelRequest>(message).account_id);
    case MessageType::kFenceRequest:
      return accounts.selects(load_value<FenceRequest>(message).account_id);
    default:
      return true;
  }
}

void append_entry(const LogEntry& entry, AccountFilter accounts, ByteBuffer& body) {
  const std::size_t header_offset = body.size();
  const std::size_t message_offset = header_offset + sizeof(EntryHeader);
  body.resize(message_offset);
  Bytes messages = entry.command.body;
  for (Bytes message; !(message = consume_message(messages)).empty();) {
    if (is_selected(message, accounts)) {
      append_bytes(body, message);
    }
  }
  const EntryHeader header{.time = entry.time.log,
                           .tag = entry.command.tag,
                           .size = static_cast<std::uint32_t>(body.size() - message_offset)};
  std::ranges::copy(to_bytes(header), body.data() + header_offset);
  body.resize(header.size == 0 ? header_offset : body.size());
}

/// Keeps the reader of each recent page, because a new one scans from the start of a segment.
class PageServer {
 public:
  explicit PageServer(std::filesystem::path directory) : directory_{std::move(directory)} {}

  Result<ByteBuffer> read_page(const EngineLogQuery& query) {
    auto reader = take_reader(query.first_index);
    KESTREL_RETURN_IF_ERROR(reader);
    ByteBuffer body(sizeof(PageHeader));
    std::size_t scanned_size = 0;
    while (scanned_size < kMaxScannedBytes) {
      const auto entry = reader->read_next_entry();
      KESTREL_RETURN_IF_ERROR(entry);
      if (!*entry) {
        break;
      }
      if (query.first_index != EngineLogQuery::kEndIndex && has_channel_messages(**entry)) {
        append_entry(**entry, query.accounts, body);
        scanned_size += (*entry)->command.body.size();
      }
    }
    const PageHeader header{reader->get_next_index(), scanned_size >= kMaxScannedBytes};
    std::ranges::copy(to_bytes(header), body.data());
    if (readers_.size() == kMaxReaderCount) {
      readers_.pop_front();
    }
    readers_.push_back(std::move(*reader));
    return body;
  }

 private:
  Result<CommittedLogReader> take_reader(std::uint64_t first_index) {
    if (const auto position =
            std::ranges::find(readers_, first_index, &CommittedLogReader::get_next_index);
        position != readers_.end()) {
      CommittedLogReader reader = std::move(*position);
      readers_.erase(position);
      return reader;
    }
    if (!disk_) {
      auto disk = open_posix_disk_reader(directory_);
      KESTREL_RETURN_IF_ERROR(disk);
      disk_ = std::move(*disk);
    }
    auto reader = CommittedLogReader::open(*disk_);
    KESTREL_RETURN_IF_ERROR(reader);
    reader->seek_to_index(first_index == EngineLogQuery::kEndIndex ? reader->get_first_index()
                                                                   : first_index);
    return reader;
  }

  std::filesystem::path directory_;
  std::unique_ptr<DiskReader> disk_;
  std::list<CommittedLogReader> readers_;  // The least recently used is first.
};

std::string convert_to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

void EngineLogPage::feed_messages(EngineId engine_id, LogRouter& router) const {
  Bytes entries = std::as_bytes(std::span{body}).subspan(sizeof(PageHeader));
  while (const auto header = consume_value<EntryHeader>(entries)) {
    router.on_engine_messages(engine_id, get_command_peer(header->tag),
                              consume_prefix(entries, header->size), header->time);
  }
}

void add_engine_log_route(HttpRouter& router, const std::filesystem::path& data_directory) {
  const auto server = std::make_shared<PageServer>(data_directory);
  const auto serve_request = [server](const ReceivedRequest& request) {
    Bytes bytes = std::as_bytes(std::span{request.body});
    const auto query = consume_value<EngineLogQuery>(bytes);
    if (!query || query->accounts.modulus == 0) {
      return make_error_response(400, "the body is not a log query with a positive modulus");
    }
    const auto body = server->read_page(*query);
    return body ? HttpResponse{.body = convert_to_text(*body),
                               .headers = {{"Content-Type", "application/octet-stream"}}}
                : make_error_response(409, body.error().message);
  };
  router.add_route(
      "POST", kPath,
      {.handler = serve_request, .pool = &kPool, .max_body_bytes = sizeof(EngineLogQuery)});
}

Result<EngineLogPage> fetch_engine_log_page(const Deployment& deployment, const NodeConfig& node,
                                            const EngineLogQuery& query, Duration timeout) {
  const HttpRequest request{"POST", kPath, convert_to_text(to_bytes(query)),
                            "application/octet-stream"};
  auto body = send_node_request(deployment, node, request, timeout);
  KESTREL_RETURN_IF_ERROR(body);
  Bytes bytes = std::as_bytes(std::span{*body});
  const auto header = consume_value<PageHeader>(bytes);
  if (!header) {
    return make_error("POST {} returned only {} bytes", kPath, body->size());
  }
  return EngineLogPage{header->next_index, header->is_full != 0, std::move(*body)};
}

}  // namespace kestrel::history
