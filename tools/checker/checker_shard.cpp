#include "checker/checker_shard.h"

#include <pthread.h>
#include <unistd.h>

#include <bit>
#include <boost/container/static_vector.hpp>

#include "checker/shard_accounts.h"
#include "core/heap.h"

namespace kestrel::history {
namespace {

constexpr int kThreadNiceValue = 10;     // The cluster's own background threads go first.
constexpr Duration kIdleInterval = 4ms;  // Other threads evict the caches during each sleep.
/// So many messages are checked together, and their cache misses overlap.
constexpr std::size_t kMaxMessageCount = 256;

/// Accounts and orders are read at random, so each access to a base page would miss the TLB.
void reserve_huge_pages(std::size_t account_count) {
  constexpr std::size_t kBytesPerAccount = 6 << 10;
  constexpr std::size_t kMaxBytes = 60 << 20;  // A thread's arena grows in heaps of 64 MiB.
  constexpr std::size_t kMinAccountCount = 1'000;
  if (account_count >= kMinAccountCount) {
    reserve_heap(std::min(account_count * kBytesPerAccount, kMaxBytes));
  }
}

}  // namespace

CheckerShard::CheckerShard(const CheckerConfig& config, std::size_t shard_index,
                           LogQueue& log_queue, Deferral& deferral)
    : accounts_{std::make_unique<ShardAccounts>(
          ShardState{.engine_count = config.engine_count,
                     .has_other_clients = config.has_other_clients,
                     .stream_sequence = config.start_sequence,
                     .result = {.is_stream_checked = config.has_stream,
                                .are_engine_logs_checked = config.has_engine_logs,
                                .starts_at_genesis = config.starts_at_genesis},
                     .trades = TradeRing{std::bit_floor(std::max<std::size_t>(
                         config.retained_trade_count / config.shard_count, 1))}})},
      backlog_{deferral.reserve.get()},
      log_queue_{log_queue},
      deferral_{deferral} {
  reserve_huge_pages(config.accounts.size() / config.shard_count);
  for (const AccountConfig& account : config.accounts) {
    if (account.shard_index == shard_index) {
      accounts_->get_account(account);
    }
  }
  if (config.starts_at_genesis) {
    for (const EngineSetChange& change : config.engine_sets) {
      accounts_->add_engine_set(change);
    }
    accounts_->add_genesis_events(config.genesis_events);
  }
}

CheckerShard::~CheckerShard() = default;

void CheckerShard::start_thread() {
  thread_ = std::jthread{[this](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "checker");
    std::ignore = ::nice(kThreadNiceValue);  // On Linux, it applies to the calling thread.
    reserve_huge_pages(accounts_->count_accounts());
    for (bool is_stopping = false; !is_stopping; std::this_thread::sleep_for(kIdleInterval)) {
      is_stopping = stop_token.stop_requested();
      while (!deferral_.is_active() && check_oldest_entry()) {
      }
    }
  }};
}

SessionId CheckerShard::on_session_start(std::uint32_t client_id,
                                         std::span<const AccountId> account_ids) {
  close_batch([this, client_id, ids = std::vector(account_ids.begin(), account_ids.end())] {
    writer_.write_record({RecordType::kSessionStart, client_id, std::as_bytes(std::span{ids})});
    std::ignore = accounts_->start_session(client_id, ids);
  });
  return SessionId{session_count_++};
}

void CheckerShard::on_session_end(SessionId session_id) {
  close_batch([this, session_id] {
    writer_.write_record({RecordType::kSessionEnd, to_underlying(session_id)});
    accounts_->end_session(session_id);
  });
}

void CheckerShard::on_withdrawal_request(AccountId account_id, Money amount) {
  close_batch([this, account_id, amount] {
    writer_.write_record(
        {RecordType::kWithdrawalRequest, to_underlying(account_id), to_bytes(amount)});
    accounts_->get_account({account_id}).on_withdrawal_request(amount);
  });
}

bool CheckerShard::poll_completion() {
  if (!std::exchange(has_queued_completion_, true)) {
    note_log_batches();
    close_batch([this] { is_complete_ = true; });
  }
  return is_complete_;
}

void CheckerShard::on_quiescence() {
  close_batch([this] {
    writer_.write_record({RecordType::kQuiescence});
    accounts_->get_state().is_quiescent = true;
  });
}

bool CheckerShard::poll_execution_delivery() {
  close_batch([this] {
    const ShardState& state = accounts_->get_state();
    are_executions_delivered_ =
        !state.has_stream() || !state.executions.has_undelivered_execution();
  });
  return are_executions_delivered_;
}

bool CheckerShard::check_log_batch() {
  const bool has_batch = has_new_log_batch();
  if (has_batch) {
    queue_log_batch();
  } else if (backlog_.has_open_messages()) {
    close_batch({});
  }
  while (!thread_.joinable() && check_oldest_entry()) {
  }
  return has_batch;
}

void CheckerShard::queue_log_batch() {
  ++queued_log_batch_count_;
  close_batch([this] {
    while (log_queue_.get_size() == 0) {
      std::this_thread::sleep_for(kIdleInterval);
    }
    writer_.write_record({RecordType::kBatchApplied});
    accounts_->apply_log_batch(log_queue_.get_oldest_batch());
    log_queue_.remove_oldest_batch();
  });
}

void CheckerShard::wait_for_space() {
  while (backlog_.is_full()) {
    deferral_.has_ended = true;
    if (thread_.joinable()) {
      std::this_thread::yield();
    } else {
      check_oldest_entry();
    }
  }
}

void CheckerShard::close_batch(std::function<void()> next_input) {
  wait_for_space();
  backlog_.close_entry(std::move(next_input));
}

bool CheckerShard::check_oldest_entry() {
  const InputBacklog::Entry* const entry = backlog_.find_oldest_entry();
  if (entry == nullptr) {
    return false;
  }
  for (Bytes unread = entry->messages; !unread.empty();) {
    boost::container::static_vector<ClientMessage, kMaxMessageCount> messages;
    while (!unread.empty() && messages.size() < kMaxMessageCount) {
      messages.push_back(InputBacklog::consume_message(unread));
    }
    accounts_->apply_messages({messages.data(), messages.size()});
    for (const auto& [session_id, is_report, bytes] : messages) {
      writer_.write_record({is_report ? RecordType::kReport : RecordType::kRequest,
                            to_underlying(session_id), bytes});
    }
  }
  if (entry->next_input) {
    entry->next_input();
  }
  backlog_.remove_oldest_entry();
  return true;
}

const CheckResult& CheckerShard::get_result() const { return accounts_->get_state().result; }

bool CheckerShard::is_awaiting_logs() const { return accounts_->is_awaiting_logs(); }

void CheckerShard::finish_checks() { accounts_->finish_checks(); }

}  // namespace kestrel::history
