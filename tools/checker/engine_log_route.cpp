#include "checker/engine_log_route.h"

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <ranges>
#include <thread>

#include "channel/channel_command.h"
#include "checker/log_reader.h"
#include "checker/retaining_disk_reader.h"
#include "io/http_client.h"
#include "replication/committed_log_reader.h"
#include "stream/send_array.h"
#include "wire/order_messages.h"

namespace kestrel::history {
namespace {

constexpr const char* kPath = "/internal/v1/engine-log";
constexpr WorkerPool kPool{1};
constexpr std::size_t kMaxScannedBytes = 4 << 20;  // For one page.
constexpr std::size_t kMaxClientCount = 256;
constexpr Duration kClientTimeout = 20s;
constexpr Duration kRetentionInterval = 500ms;  // An engine keeps a log segment for seconds.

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

Result<ByteBuffer> read_page(CommittedLogReader& reader, const EngineLogQuery& query) {
  ByteBuffer body(sizeof(PageHeader));
  std::size_t scanned_size = 0;
  while (scanned_size < kMaxScannedBytes) {
    const auto entry = reader.read_next_entry();
    KESTREL_RETURN_IF_ERROR(entry);
    if (!*entry) {
      break;
    }
    if (query.first_index != EngineLogQuery::kEndIndex && has_channel_messages(**entry)) {
      append_entry(**entry, query.accounts, body);
      scanned_size += (*entry)->command.body.size();
    }
  }
  const PageHeader header{reader.get_next_index(), scanned_size >= kMaxScannedBytes};
  std::ranges::copy(to_bytes(header), body.data());
  return body;
}

/// Keeps a reader for each client, because a new one scans from the start of a segment, and keeps
/// the segments that a client has yet to read open. It releases both after kClientTimeout.
class PageServer {
 public:
  explicit PageServer(std::filesystem::path directory) : disk_{std::move(directory)} {}

  Result<ByteBuffer> serve_query(const EngineLogQuery& query) {
    const std::scoped_lock lock{mutex_};
    if (clients_.size() == kMaxClientCount && !clients_.contains(query.client_id)) {
      return make_error("{} checkers are already reading this log", kMaxClientCount);
    }
    Client& client = clients_[query.client_id];
    client.first_index = query.first_index;
    client.deadline = read_clocks().monotonic + kClientTimeout;
    update_retention();
    if (!thread_.joinable()) {
      thread_ = std::jthread{std::bind_front(&PageServer::run_thread, this)};
    }
    if (!client.reader || client.reader->get_next_index() != query.first_index) {
      auto reader = CommittedLogReader::open(disk_);
      KESTREL_RETURN_IF_ERROR(reader);
      const bool is_at_end = query.first_index == EngineLogQuery::kEndIndex;
      reader->seek_to_index(is_at_end ? reader->get_first_index() : query.first_index);
      client.reader = std::move(*reader);
    }
    auto body = read_page(*client.reader, query);
    if (!body) {
      client.reader.reset();
    }
    return body;
  }

 private:
  struct Client {
    std::uint64_t first_index = 0;  // Of its latest query, which it may repeat.
    MonotonicTime deadline;
    std::optional<CommittedLogReader> reader;
  };

  void update_retention() {
    if (clients_.empty()) {
      disk_.release_segments();
    } else {
      disk_.retain_segments(std::ranges::min(clients_ | std::views::values |
                                             std::views::transform(&Client::first_index)));
    }
  }

  void run_thread(const std::stop_token& stop_token) {
    std::condition_variable_any condition;
    std::unique_lock lock{mutex_};
    while (!stop_token.stop_requested()) {
      const MonotonicTime now = read_clocks().monotonic;
      std::erase_if(clients_, [now](const auto& entry) { return entry.second.deadline < now; });
      update_retention();
      condition.wait_for(lock, stop_token, kRetentionInterval, [] { return false; });
    }
  }

  std::mutex mutex_;  // Guards the next two members.
  RetainingDiskReader disk_;
  std::map<std::uint64_t, Client> clients_;  // By EngineLogQuery::client_id.
  std::jthread thread_;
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
    const auto body = server->serve_query(*query);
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
