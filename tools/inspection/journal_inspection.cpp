#include "inspection/journal_inspection.h"

#include "channel/channel_command.h"
#include "inspection/message_json.h"
#include "inspection/trade_inspection.h"
#include "replication/committed_log_reader.h"
#include "wire/message_type.h"
#include "wire/packed_trades.h"

namespace kestrel {
namespace {

constexpr const char* kLogJournalName = replication::kSegmentNames.prefix.data();

tl::unexpected<Error> make_missing_error() {
  return make_error(
      "no journal found; expected the data directory of an engine or sequencer replica");
}

bool references_account(const Json& row, AccountId account_id) {
  for (const auto& [key, value] : row.items()) {
    if (value.is_object() ? references_account(value, account_id)
                          : key.ends_with("account_id") && value == to_underlying(account_id)) {
      return true;
    }
  }
  return false;
}

/// A necessary condition for references_account that costs far less than describing the message.
bool contains_account_id(Bytes message, AccountId account_id) {
  while (const auto word = consume_value<AccountId>(message)) {
    if (*word == account_id) {
      return true;
    }
  }
  return false;
}

/// Turns the commands of one log entry into rows.
struct EntryVisitor {
  Result<> visit_fields(NodeId peer, const Json& fields) const {
    Json row{{"index", index},
             {"view", view},
             {"time", format_time(time)},
             {"peer", format_node_name(peer)}};
    row.update(fields);
    return !account_id || references_account(fields, *account_id) ? visit_row(row) : Result<>{};
  }

  Result<> visit_messages(NodeId peer, Bytes messages) const {
    ByteBuffer buffer;
    if (const auto trades = parse_packed_trades(messages)) {
      messages = unpack_trades(*trades, buffer);
    }
    for (Bytes message = consume_message(messages); !message.empty();
         message = consume_message(messages)) {
      if (!account_id || contains_account_id(message, *account_id)) {
        KESTREL_RETURN_IF_ERROR(visit_fields(peer, describe_message(message)));
      }
    }
    return {};
  }

  Result<> visit_command(Command command) const {
    const NodeId peer = get_command_peer(command.tag);
    switch (get_command_type(command.tag)) {
      case CommandType::kMessages:
        return visit_messages(peer, command.body);
      case CommandType::kOpen:
        return visit_fields(peer, {{"type", "channel_opened"}});
      case CommandType::kClose:
        return visit_fields(peer, {{"type", "channel_closed"}});
      case CommandType::kPeerSilent:
        return visit_fields(peer, {{"type", "peer_silent"}});
      case CommandType::kTimer:
        return visit_fields(peer, {{"type", "timer"}});
      default:
        return {};
    }
  }

  std::uint64_t index = 0;
  std::uint64_t view = 0;
  WallTime time;
  std::optional<AccountId> account_id;
  const RowVisitor& visit_row;
};

/// Returns the first and last selected index. A running replica's later appends are excluded.
Result<std::pair<std::uint64_t, std::uint64_t>> resolve_range(std::uint64_t first_index,
                                                              std::uint64_t last_index,
                                                              const JournalSelection& selection) {
  const std::uint64_t first = selection.first.value_or(first_index);
  if (first < first_index) {
    return make_error("the journal starts at {}, after the requested {}", first_index, first);
  }
  return std::pair{first, std::min(selection.last, last_index)};
}

}  // namespace

Result<Json> summarize_journals(DiskReader& disk, bool should_verify) {
  Json journals = Json::array();
  const auto log = summarize_log(disk, should_verify);
  KESTREL_RETURN_IF_ERROR(log);
  if (*log) {
    journals.push_back({{"name", kLogJournalName},
                        {"first", (*log)->first_index},
                        {"last", (*log)->last_index},
                        {"size_bytes", (*log)->size_bytes},
                        {"verified", should_verify}});
  }
  const auto trade_journals = summarize_trade_journals(disk, should_verify);
  KESTREL_RETURN_IF_ERROR(trade_journals);
  journals.insert(journals.end(), trade_journals->begin(), trade_journals->end());
  if (journals.empty()) {
    return make_missing_error();
  }
  return Json{{"journals", std::move(journals)}};
}

Result<TrimPoint> visit_log_messages(DiskReader& disk, const JournalSelection& selection,
                                     const RowVisitor& visit_row) {
  const auto range = summarize_log(disk, false).and_then([&](const auto& log) {
    return log ? resolve_range(log->first_index, log->last_index, selection) : make_missing_error();
  });
  KESTREL_RETURN_IF_ERROR(range);
  auto log = CommittedLogReader::open(disk);
  KESTREL_RETURN_IF_ERROR(log);
  log->seek_to_index(log->get_first_index());
  while (log->get_next_index() <= range->second) {
    const auto result = log->read_next_entry();
    KESTREL_RETURN_IF_ERROR(result);
    if (!*result) {
      break;
    }
    const LogEntry& entry = **result;
    const EntryVisitor visitor{entry.index, entry.view, entry.time.wall, selection.account_id,
                               visit_row};
    if (entry.kind == EntryKind::kCommand && entry.index >= range->first) {
      KESTREL_RETURN_IF_ERROR(visitor.visit_command(entry.command));
    }
  }
  return !selection.first && range->first > 1 ? TrimPoint{range->first} : std::nullopt;
}

}  // namespace kestrel
