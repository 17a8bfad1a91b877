#include "history/checker_shard.h"

#include <bit>
#include <deque>

#include "history/message_batch.h"
#include "wire/ouch.h"

namespace kestrel::history {
namespace {

/// Of all shards together, at most. It bounds how far the stream may lead a gateway's answer.
constexpr std::size_t kRetainedTradeCount = 1 << 22;

}  // namespace

struct CheckerShard::State {
  ShardState shard;
  std::deque<AccountChecker> accounts;
  boost::unordered_flat_map<AccountId, AccountChecker*> accounts_by_id;
  std::vector<std::vector<AccountSession>> sessions;  // Indexed by SessionId and UserRefIdx.

  MessageBatch messages;                         // Must be applied before any other input.
  std::vector<AccountChecker*> record_accounts;  // Scratch space of apply_engine_records.

  /// Creates the account from `config` if it is new.
  AccountChecker& get_account(const AccountConfig& config) {
    AccountChecker*& account = accounts_by_id[config.id];
    if (account == nullptr) {
      account = &accounts.emplace_back(shard, config);
    }
    return *account;
  }

  AccountSession* find_session(SessionId session_id, std::uint8_t account_index) {
    std::vector<AccountSession>& session = sessions.at(to_underlying(session_id));
    return account_index < session.size() ? &session[account_index] : nullptr;
  }

  void apply_engine_records(std::span<const EngineRecord> records) {
    record_accounts.clear();
    for (const EngineRecord& record : records) {
      record_accounts.emplace_back(&get_account({record.account_id}))->prefetch_account();
    }
    for (std::size_t index = 0; index < records.size(); ++index) {
      record_accounts[index]->prefetch_order(records[index].order_id);
    }
    for (std::size_t index = 0; index < records.size(); ++index) {
      record_accounts[index]->on_engine_record(records[index]);
    }
  }

  void apply_events(std::span<const StreamEvent> events) {
    for (const StreamEvent& event : events) {
      if (event.type == EventType::kTradeReport) {
        get_account({event.account_id}).prefetch_account();
      }
    }
    for (const StreamEvent& event : events) {
      apply_event(event);
    }
  }

  void apply_event(const StreamEvent& event) {
    if (event.account_id != kNoAccount) {
      get_account({event.account_id}).on_stream_event(event);
    } else if (event.type == EventType::kMarketChanged) {
      const bool is_open = event.get_body<MarketState>().phase == MarketPhase::kOpen;
      shard.expiry_end_sequence = is_open ? event.sequence : kMaxSequence;
    } else if (event.type == EventType::kCredentialChanged) {
      shard.has_new_cancel_on_disconnect |= event.get_body<Credential>().cancel_on_disconnect;
    } else if (event.type == EventType::kAccountBound) {
      // The login may have cancel-on-disconnect.
      get_account({event.get_body<AccountBinding>().account_id}).allow_automatic_cancels();
    }
  }
};

CheckerShard::CheckerShard(const CheckerConfig& config, std::size_t shard_index,
                           LogQueue& log_queue)
    : state_{std::make_unique<State>(ShardState{
          .engine_count = config.engine_count,
          .has_other_clients = config.has_other_clients,
          .stream_sequence = config.start_sequence,
          .result = {.is_stream_checked = config.has_stream,
                     .are_engine_logs_checked = config.has_engine_logs,
                     .starts_at_genesis = config.starts_at_genesis},
          .trades = TradeRing{std::bit_floor(kRetainedTradeCount / config.shard_count)}})},
      log_queue_{log_queue} {
  for (const AccountConfig& account : config.accounts) {
    if (account.shard_index == shard_index) {
      state_->get_account(account);
    }
  }
}

CheckerShard::~CheckerShard() = default;

SessionId CheckerShard::on_session_start(std::uint32_t client_id,
                                         std::span<const AccountId> account_ids) {
  apply_messages();
  writer_.write_record({RecordType::kSessionStart, client_id, std::as_bytes(account_ids)});
  const auto session_index = static_cast<std::uint32_t>(state_->sessions.size());
  std::vector<AccountSession>& session = state_->sessions.emplace_back();
  for (const AccountId account_id : account_ids) {
    AccountChecker& account = state_->get_account({account_id});
    account.on_session_start(client_id);
    session.emplace_back(account, session_index);
  }
  return SessionId{session_index};
}

void CheckerShard::on_session_end(SessionId session_id) {
  apply_messages();
  writer_.write_record({RecordType::kSessionEnd, to_underlying(session_id)});
  state_->sessions.at(to_underlying(session_id)) = std::vector<AccountSession>{};
}

void CheckerShard::on_request(SessionId session_id, Bytes message) {
  writer_.write_record({RecordType::kRequest, to_underlying(session_id), message});
  ++state_->shard.result.counts.request_count;
  // A malformed request changes nothing at a gateway either.
  std::ignore = ouch::decode_request(message, [&](const auto& request) {
    if (AccountSession* session = state_->find_session(session_id, request.account_index)) {
      state_->messages.add_message(*session, request);
    }
  });
}

void CheckerShard::on_report(SessionId session_id, Bytes message) {
  writer_.write_record({RecordType::kReport, to_underlying(session_id), message});
  CheckResult& result = state_->shard.result;
  ++result.counts.report_count;
  const auto status = ouch::decode_report(message, [&]<typename Report>(const Report& report) {
    if constexpr (requires { report.account_index; }) {
      constexpr bool kMayEchoIndex = std::is_same_v<Report, ouch::Rejected> ||
                                     std::is_same_v<Report, ouch::AccountQueryResponse>;
      if (AccountSession* session = state_->find_session(session_id, report.account_index)) {
        state_->messages.add_message(*session, report);
      } else if (!kMayEchoIndex) {
        result.add_violation(Promise::kProtocol, kNoAccount, {},
                             "session {} has a report for unknown UserRefIdx {}",
                             to_underlying(session_id), report.account_index);
      }
    }
  });
  if (!status) {
    result.add_violation(Promise::kProtocol, kNoAccount, {},
                         "session {} has a malformed report: {}", to_underlying(session_id),
                         ouch::get_error_message(status.error()));
  }
}

void CheckerShard::on_withdrawal_request(AccountId account_id, Money amount) {
  apply_messages();
  writer_.write_record(
      {RecordType::kWithdrawalRequest, to_underlying(account_id), to_bytes(amount)});
  state_->get_account({account_id}).on_withdrawal_request(amount);
}

void CheckerShard::on_quiescence() {
  apply_messages();
  writer_.write_record({RecordType::kQuiescence});
  state_->shard.is_quiescent = true;
}

bool CheckerShard::poll_logs() {
  const std::optional<LogBatch> batch = log_queue_.pop_batch();
  if (!batch) {
    return false;
  }
  apply_messages();
  writer_.write_record({RecordType::kBatchApplied});
  state_->apply_engine_records(batch->engine_records);
  state_->apply_events(batch->stream_events);
  ShardState& shard = state_->shard;
  shard.stream_sequence = batch->stream_sequence;
  shard.result.is_stream_checked &= batch->has_stream;
  shard.result.are_engine_logs_checked &= batch->has_engine_logs;
  return true;
}

void CheckerShard::apply_messages() { state_->messages.apply_messages(); }

const CheckResult& CheckerShard::get_result() const { return state_->shard.result; }

bool CheckerShard::is_awaiting_logs() const {
  const ShardState& shard = state_->shard;
  return (shard.has_stream() && !std::ranges::all_of(shard.executions.list_unpaired_executions(),
                                                     &Execution::is_from_stream)) ||
         std::ranges::any_of(state_->accounts, &AccountChecker::is_awaiting_logs);
}

void CheckerShard::finish_checks() {
  if (state_->shard.has_stream()) {
    for (const Execution& execution : state_->shard.executions.list_unpaired_executions()) {
      state_->get_account({execution.account_id}).on_unpaired_execution(execution);
    }
  }
  for (AccountChecker& account : state_->accounts) {
    account.finish_checks();
  }
}

}  // namespace kestrel::history
