#include "inspection/journal_inspection.h"

#include "channel/channel_command.h"
#include "inspection/message_json.h"
#include "legacy/v1/message_type.h"
#include "legacy/v1_command_reader.h"
#include "replication/committed_log_reader.h"
#include "stream/trade_journal_patch.h"
#include "stream/trade_journal_reader.h"
#include "wire/message_type.h"

namespace kestrel {
namespace {

constexpr const char* kLogJournalName = replication::kSegmentNames.prefix.data();

/// Returns the replicated log's name, then the trade journals' from oldest to newest.
Result<std::vector<std::string>> list_journals(DiskReader& disk) {
  const auto file_names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(file_names);
  std::vector<std::string> names{kLogJournalName};
  for (unsigned generation = 0; generation <= UINT8_MAX; ++generation) {
    names.push_back(get_trade_journal_name(generation));
  }
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::none_of(*file_names, [prefix = name + "-"](const std::string& file_name) {
      return file_name.starts_with(prefix);
    });
  });
  if (names.empty()) {
    return make_error(
        "no journal found; expected the data directory of an engine or sequencer replica");
  }
  return names;
}

Result<> verify_records(DiskReader& disk, JournalReader& journal, const std::string& name) {
  if (const auto result = journal.verify_range(); !result) {
    return make_error("journal {}: {}", name, result.error().message);
  }
  const std::uint64_t last_index = journal.get_last_index();
  for (std::uint64_t index = journal.get_first_index(); index <= last_index;) {
    const auto record = journal.read(index);
    if (record) {
      index = record->get_next_index();
    } else if (const auto patch = read_patch(disk, name, Sequence{index}); !patch.empty()) {
      index += patch.size();
    } else {
      return make_error("journal {}, index {}: {}", name, index, record.error().message);
    }
  }
  return {};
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

  Result<> visit_messages(NodeId peer, Bytes messages, Bytes (*consume)(Bytes&),
                          Json (*describe)(Bytes)) const {
    for (Bytes message = consume(messages); !message.empty(); message = consume(messages)) {
      if (!account_id || contains_account_id(message, *account_id)) {
        KESTREL_RETURN_IF_ERROR(visit_fields(peer, describe(message)));
      }
    }
    return {};
  }

  Result<> visit_command(Command command) const {
    const NodeId peer = get_command_peer(command.tag);
    switch (get_command_type(command.tag)) {
      case CommandType::kMessages:
        return visit_messages(peer, command.body, consume_message, describe_message);
      case CommandType::kOpen:
        return visit_fields(peer, {{"type", "channel_opened"}});
      case CommandType::kClose:
        return visit_fields(peer, {{"type", "channel_closed"}});
      case CommandType::kPeerSilent:
        return visit_fields(peer, {{"type", "peer_silent"}});
      default:
        return {};
    }
  }

  Result<> visit_v1_delivery(const V1CommandReader::Delivery& delivery) const {
    if (delivery.is_closed) {
      return visit_fields(delivery.peer, {{"type", "channel_closed"}});
    }
    return visit_messages(delivery.peer, delivery.messages, v1::consume_message,
                          describe_v1_message);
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
  const auto names = list_journals(disk);
  KESTREL_RETURN_IF_ERROR(names);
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
  for (const std::string& name : *names) {
    if (name == kLogJournalName) {
      continue;
    }
    const auto journal = JournalReader::open(disk, name);
    KESTREL_RETURN_IF_ERROR(journal);
    if (should_verify) {
      KESTREL_RETURN_IF_ERROR(verify_records(disk, **journal, name));
    }
    journals.push_back({{"name", name},
                        {"first", (*journal)->get_first_index()},
                        {"last", (*journal)->get_last_index()},
                        {"size_bytes", (*journal)->get_size_bytes()},
                        {"verified", should_verify}});
  }
  return Json{{"journals", std::move(journals)}};
}

Result<> visit_log_messages(DiskReader& disk, const JournalSelection& selection,
                            const RowVisitor& visit_row) {
  KESTREL_RETURN_IF_ERROR(list_journals(disk));
  const auto range = summarize_log(disk, false).and_then([&](const auto& log) {
    const LogSummary summary = log.value_or(LogSummary{});
    return resolve_range(summary.first_index, summary.last_index, selection);
  });
  KESTREL_RETURN_IF_ERROR(range);
  auto log = CommittedLogReader::open(disk);
  KESTREL_RETURN_IF_ERROR(log);
  // Entries of format 1 before the selection determine which later segments are duplicates.
  log->seek_to_index(log->get_first_index());
  V1CommandReader v1_reader{log->get_first_index()};
  while (log->get_next_index() <= range->second) {
    const auto result = log->read_next_entry();
    KESTREL_RETURN_IF_ERROR(result);
    if (!*result) {
      break;
    }
    const LogEntry& entry = **result;
    const EntryVisitor visitor{entry.index, entry.view, entry.time.wall, selection.account_id,
                               visit_row};
    const bool is_selected = entry.index >= range->first;
    if (entry.kind == EntryKind::kCommand && is_selected) {
      KESTREL_RETURN_IF_ERROR(visitor.visit_command(entry.command));
    }
    Bytes commands = entry.kind == EntryKind::kV1Commands ? entry.command.body : Bytes{};
    while (const auto command = consume_v1_command(commands)) {
      const auto delivery = v1_reader.read_command(*command);
      KESTREL_RETURN_IF_ERROR(is_selected ? visitor.visit_v1_delivery(delivery) : Result<>{});
    }
  }
  return {};
}

Result<> visit_stream_events(DiskReader& disk, const JournalSelection& selection,
                             const RowVisitor& visit_row) {
  const auto names = list_journals(disk);
  KESTREL_RETURN_IF_ERROR(names);
  if (names->back() == kLogJournalName) {
    return make_error("no trade journal found; expected the data directory of a sequencer replica");
  }
  auto journal = JournalReader::open(disk, names->back());
  KESTREL_RETURN_IF_ERROR(journal);
  const auto range =
      resolve_range((*journal)->get_first_index(), (*journal)->get_last_index(), selection);
  KESTREL_RETURN_IF_ERROR(range);
  TradeJournalReader reader{disk, names->back(), std::move(*journal)};
  for (auto [index, last] = *range; index <= last;) {
    const auto events = reader.read_known_events(Sequence{index}, last - index + 1);
    KESTREL_RETURN_IF_ERROR(events);
    for (const StreamEvent& event : *events) {
      if (event.account_id == selection.account_id.value_or(event.account_id)) {
        KESTREL_RETURN_IF_ERROR(visit_row(describe_event(event)));
      }
    }
    index += events->size();
  }
  return {};
}

}  // namespace kestrel
