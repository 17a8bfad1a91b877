#include "checker/checker_shard.h"

#include <bit>

#include "checker/shard_accounts.h"

namespace kestrel::history {
namespace {

/// advance_checks takes the backlog divided by this, rounded up. Its share of the thread thus rises
/// until it keeps up, while a burst of requests is checked after it has been sent.
constexpr std::size_t kBacklogDivisor = 16;

}  // namespace

CheckerShard::CheckerShard(const CheckerConfig& config, std::size_t shard_index,
                           LogQueue& log_queue)
    : accounts_{std::make_unique<ShardAccounts>(
          ShardState{.engine_count = config.engine_count,
                     .has_other_clients = config.has_other_clients,
                     .stream_sequence = config.start_sequence,
                     .result = {.is_stream_checked = config.has_stream,
                                .are_engine_logs_checked = config.has_engine_logs,
                                .starts_at_genesis = config.starts_at_genesis},
                     .trades = TradeRing{std::bit_floor(std::max<std::size_t>(
                         config.retained_trade_count / config.shard_count, 1))}})},
      log_queue_{log_queue} {
  for (const AccountConfig& account : config.accounts) {
    if (account.shard_index == shard_index) {
      accounts_->get_account(account);
    }
  }
}

CheckerShard::~CheckerShard() = default;

SessionId CheckerShard::on_session_start(std::uint32_t client_id,
                                         std::span<const AccountId> account_ids) {
  check_backlog();
  writer_.write_record({RecordType::kSessionStart, client_id, std::as_bytes(account_ids)});
  return accounts_->start_session(client_id, account_ids);
}

void CheckerShard::on_session_end(SessionId session_id) {
  check_backlog();
  writer_.write_record({RecordType::kSessionEnd, to_underlying(session_id)});
  accounts_->end_session(session_id);
}

void CheckerShard::on_withdrawal_request(AccountId account_id, Money amount) {
  check_backlog();
  writer_.write_record(
      {RecordType::kWithdrawalRequest, to_underlying(account_id), to_bytes(amount)});
  accounts_->get_account({account_id}).on_withdrawal_request(amount);
}

void CheckerShard::on_quiescence() {
  check_backlog();
  writer_.write_record({RecordType::kQuiescence});
  accounts_->get_state().is_quiescent = true;
}

bool CheckerShard::advance_checks() {
  for (std::size_t count = count_new_log_batches(); count > 0; --count) {
    queue_log_batch();
  }
  const std::size_t entry_count = backlog_.get_entry_count();
  for (std::size_t count = 0; count * kBacklogDivisor < entry_count; ++count) {
    check_oldest_entry();
  }
  return entry_count > 0;
}

bool CheckerShard::check_log_batch() {
  const bool has_batch = count_new_log_batches() > 0;
  if (has_batch) {
    queue_log_batch();
  }
  check_backlog();
  return has_batch;
}

void CheckerShard::queue_log_batch() {
  ++queued_log_batch_count_;
  close_batch(/*precedes_log_batch=*/true);
}

void CheckerShard::close_batch(bool precedes_log_batch) {
  if (backlog_.is_full()) {
    check_oldest_entry();
  }
  backlog_.close_batch(precedes_log_batch);
}

void CheckerShard::check_backlog() {
  if (!backlog_.get_open_batch().get_messages().empty()) {
    close_batch(/*precedes_log_batch=*/false);
  }
  while (backlog_.get_entry_count() > 0) {
    check_oldest_entry();
  }
}

void CheckerShard::check_oldest_entry() {
  const auto& [batch, precedes_log_batch] = backlog_.get_oldest_entry();
  accounts_->apply_messages(*batch);
  for (const MessageBatch::Message& message : batch->get_messages()) {
    writer_.write_record({message.is_report ? RecordType::kReport : RecordType::kRequest,
                          to_underlying(message.session_id), batch->get_bytes(message)});
  }
  if (precedes_log_batch) {
    writer_.write_record({RecordType::kBatchApplied});
    accounts_->apply_log_batch(log_queue_.get_oldest_batch());
    log_queue_.remove_oldest_batch();
    --queued_log_batch_count_;
  }
  backlog_.remove_oldest_entry();
}

const CheckResult& CheckerShard::get_result() const { return accounts_->get_state().result; }

bool CheckerShard::is_awaiting_logs() const { return accounts_->is_awaiting_logs(); }

void CheckerShard::finish_checks() { accounts_->finish_checks(); }

}  // namespace kestrel::history
