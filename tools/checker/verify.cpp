#include "checker/verify.h"

#include <algorithm>

#include "checker/checker.h"

namespace kestrel::history {
namespace {

/// An EngineRecord of format version 1 or 2.
using UnstampedRecord = std::array<std::byte, offsetof(EngineRecord, stamp_sequence)>;

struct ClientFile {
  HistoryReader reader;
  std::uint32_t session_count = 0;
};

/// Returns true if `record` has `type` and a payload of the size of `Payload`.
template <WireValue Payload>
bool is_record(const Record& record, RecordType type) {
  return record.type == type && record.payload.size() == sizeof(Payload);
}

tl::unexpected<Error> make_record_error(const HistoryReader& reader, const Record& record) {
  return reader.make_corruption_error(fmt::format("unexpected record of type {}, id {} and size {}",
                                                  to_underlying(record.type), record.id,
                                                  record.payload.size()));
}

Result<CheckerConfig> read_config(HistoryReader& reader) {
  std::vector<AccountConfig> accounts;
  std::uint16_t highest_shard_index = 0;
  Result<Record> record = reader.read_record();
  for (; record && is_record<AccountConfig>(*record, RecordType::kAccount);
       record = reader.read_record()) {
    accounts.push_back(load_value<AccountConfig>(record->payload));
    const AccountConfig& account = accounts.back();
    if (std::min(account.balance, account.filled) < Money{} ||
        std::max(account.balance, account.filled) > kMaxBalance) {
      return reader.make_corruption_error(
          fmt::format("account {} has invalid balance {} or filled {}", account.id,
                      account.balance.units, account.filled.units));
    }
    highest_shard_index = std::max(highest_shard_index, account.shard_index);
  }
  std::vector<EngineSetChange> engine_sets;
  for (; record && is_record<EngineSetChange>(*record, RecordType::kEngineSet);
       record = reader.read_record()) {
    engine_sets.push_back(load_value<EngineSetChange>(record->payload));
  }
  std::vector<StreamEvent> genesis_events;
  for (; record && is_record<StreamEvent>(*record, RecordType::kGenesisEvent);
       record = reader.read_record()) {
    genesis_events.push_back(load_value<StreamEvent>(record->payload));
  }
  KESTREL_RETURN_IF_ERROR(record);
  if (!is_record<ConfigRecord>(*record, RecordType::kConfig)) {
    return make_record_error(reader, *record);
  }
  const auto fields = load_value<ConfigRecord>(record->payload);
  if (highest_shard_index >= fields.shard_count || fields.engine_count > kMaxEngineCount) {
    return reader.make_corruption_error(fmt::format("invalid shard_count {} or engine_count {}",
                                                    fields.shard_count, fields.engine_count));
  }
  return CheckerConfig{.shard_count = fields.shard_count,
                       .engine_count = fields.engine_count,
                       .accounts = std::move(accounts),
                       .engine_sets = std::move(engine_sets),
                       .genesis_events = std::move(genesis_events),
                       .start_sequence = fields.start_sequence,
                       .starts_at_genesis = fields.starts_at_genesis != 0,
                       .has_stream = fields.has_stream != 0,
                       .has_engine_logs = fields.has_engine_logs != 0,
                       .has_other_clients = fields.has_other_clients != 0};
}

/// Feeds one batch to `router`. Returns false at the end of the file.
Result<bool> replay_log_batch(HistoryReader& reader, LogRouter& router) {
  while (true) {
    const Result<Record> record = reader.read_record();
    KESTREL_RETURN_IF_ERROR(record);
    const Bytes payload = record->payload;
    if (is_record<EngineRecord>(*record, RecordType::kEngineRecord) ||
        is_record<UnstampedRecord>(*record, RecordType::kEngineRecord)) {
      std::array<std::byte, sizeof(EngineRecord)> bytes{};
      std::ranges::copy(payload, bytes.begin());
      const auto engine_record = load_value<EngineRecord>(bytes);
      if (to_underlying(engine_record.engine_id) >= kMaxEngineCount) {
        return reader.make_corruption_error(
            fmt::format("invalid engine_id {}", engine_record.engine_id));
      }
      router.on_engine_record(engine_record);
    } else if (is_record<StreamEvent>(*record, RecordType::kStreamEvent)) {
      router.on_stream_event(load_value<StreamEvent>(payload));
    } else if (is_record<Sequence>(*record, RecordType::kStreamSkip)) {
      router.skip_stream_through(load_value<Sequence>(payload));
    } else if (record->type == RecordType::kSourceError) {
      router.on_source_error(static_cast<LogSource>(record->id),
                             {reinterpret_cast<const char*>(payload.data()), payload.size()});
    } else if (record->type == RecordType::kBatchPublished || record->type == RecordType::kEnd) {
      router.publish_batch();
      return record->type != RecordType::kEnd;
    } else {
      return make_record_error(reader, *record);
    }
  }
}

std::vector<AccountId> decode_account_ids(Bytes payload) {
  std::vector<AccountId> account_ids;
  while (const auto account_id = consume_value<AccountId>(payload)) {
    account_ids.push_back(*account_id);
  }
  return account_ids;
}

/// Feeds `shard` until it has applied one log batch. Returns false at the end of the file.
Result<bool> replay_client_records(ClientFile& file, CheckerShard& shard) {
  while (true) {
    const Result<Record> record = file.reader.read_record();
    KESTREL_RETURN_IF_ERROR(record);
    const auto [type, id, payload] = *record;
    const bool is_session = id < file.session_count;
    if (type == RecordType::kRequest && is_session) {
      shard.on_request(SessionId{id}, payload);
    } else if (type == RecordType::kReport && is_session) {
      shard.on_report(SessionId{id}, payload);
    } else if (type == RecordType::kSessionEnd && is_session) {
      shard.on_session_end(SessionId{id});
    } else if (type == RecordType::kSessionStart) {
      file.session_count =
          to_underlying(shard.on_session_start(id, decode_account_ids(payload))) + 1;
    } else if (is_record<Money>(*record, RecordType::kWithdrawalRequest)) {
      shard.on_withdrawal_request(AccountId{id}, load_value<Money>(payload));
    } else if (type == RecordType::kQuiescence) {
      shard.on_quiescence();
    } else if (type == RecordType::kBatchApplied || type == RecordType::kEnd) {
      shard.check_log_batch();
      return type != RecordType::kEnd;
    } else {
      return make_record_error(file.reader, *record);
    }
  }
}

}  // namespace

Result<CheckResult> verify_history(const std::filesystem::path& directory,
                                   std::size_t retained_trade_count) {
  HistoryReader log_reader;
  KESTREL_RETURN_IF_ERROR(log_reader.open_file(get_log_path(directory)));
  Result<CheckerConfig> config = read_config(log_reader);
  KESTREL_RETURN_IF_ERROR(config);
  config->retained_trade_count = retained_trade_count;
  std::vector<ClientFile> client_files(config->shard_count);
  for (std::size_t index = 0; index < client_files.size(); ++index) {
    KESTREL_RETURN_IF_ERROR(
        client_files[index].reader.open_file(get_client_path(directory, index)));
  }

  Checker checker{std::move(*config)};
  for (Result<bool> is_published = true; *is_published;) {
    is_published = replay_log_batch(log_reader, checker.get_router());
    KESTREL_RETURN_IF_ERROR(is_published);
    for (std::size_t index = 0; index < client_files.size(); ++index) {
      const auto is_applied = replay_client_records(client_files[index], checker.get_shard(index));
      KESTREL_RETURN_IF_ERROR(is_applied);
      if (*is_applied != *is_published) {
        return client_files[index].reader.make_corruption_error(
            "its batch count differs from the log file's");
      }
    }
  }
  return checker.finish_checks();
}

}  // namespace kestrel::history
