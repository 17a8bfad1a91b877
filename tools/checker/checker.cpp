#include "checker/checker.h"

#include <algorithm>

namespace kestrel::history {

Checker::Checker(CheckerConfig config, std::unique_ptr<BacklogReserve> reserve)
    : config_{std::move(config)}, deferral_{std::move(reserve)}, router_{config_} {
  KESTREL_ASSERT(config_.shard_count > 0, "shard_count is 0");
  for (std::size_t index = 0; index < config_.shard_count; ++index) {
    shards_.push_back(
        std::make_unique<CheckerShard>(config_, index, router_.queues_[index], deferral_));
  }
}

Result<> Checker::record_history(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return make_error("cannot create {}: {}", directory.string(), error.message());
  }
  HistoryWriter& log_writer = router_.writer_;
  KESTREL_RETURN_IF_ERROR(log_writer.open_file(get_log_path(directory)));
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    KESTREL_RETURN_IF_ERROR(shards_[index]->writer_.open_file(get_client_path(directory, index)));
  }
  for (const AccountConfig& account : config_.accounts) {
    log_writer.write_record({RecordType::kAccount, 0, to_bytes(account)});
  }
  for (const EngineSetChange& change : config_.engine_sets) {
    log_writer.write_record({RecordType::kEngineSet, 0, to_bytes(change)});
  }
  for (const StreamEvent& event : config_.genesis_events) {
    log_writer.write_record({RecordType::kGenesisEvent, 0, to_bytes(event)});
  }
  const ConfigRecord record{config_.start_sequence,
                            static_cast<std::uint16_t>(config_.shard_count),
                            static_cast<std::uint16_t>(config_.engine_count),
                            config_.starts_at_genesis,
                            config_.has_stream,
                            config_.has_engine_logs,
                            config_.has_other_clients};
  log_writer.write_record({RecordType::kConfig, 0, to_bytes(record)});
  return {};
}

void Checker::drain_logs() {
  router_.publish_batch();
  for (const auto& shard : shards_) {
    while (shard->check_log_batch()) {
    }
  }
}

bool Checker::is_awaiting_logs() const {
  return std::ranges::any_of(shards_, &CheckerShard::is_awaiting_logs);
}

Result<CheckResult> Checker::finish_checks() {
  drain_logs();
  router_.finish_checks();
  KESTREL_RETURN_IF_ERROR(router_.writer_.close_file());
  CheckResult result = router_.get_result();
  for (const auto& shard : shards_) {
    shard->finish_checks();
    KESTREL_RETURN_IF_ERROR(shard->writer_.close_file());
    result.merge_result(shard->get_result());
  }
  return result;
}

}  // namespace kestrel::history
