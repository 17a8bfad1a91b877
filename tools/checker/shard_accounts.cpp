#include "checker/shard_accounts.h"

#include "wire/ouch_order_hint.h"

namespace kestrel::history {
namespace {

std::uint64_t compute_key(AccountId account_id) {
  return std::uint64_t{to_underlying(account_id)} + 1;
}

}  // namespace

AccountChecker& ShardAccounts::get_account(const AccountConfig& config) {
  if (const AccountEntry* entry = accounts_by_id_.find(compute_key(config.id))) [[likely]] {
    return *entry->account;
  }
  accounts_by_id_.insert({compute_key(config.id), &accounts_.emplace_back(state_, config)});
  return accounts_.back();
}

SessionId ShardAccounts::start_session(std::uint32_t client_id,
                                       std::span<const AccountId> account_ids) {
  const auto session_index = static_cast<std::uint32_t>(sessions_.size());
  std::vector<AccountSession>& session = sessions_.emplace_back();
  session.reserve(account_ids.size());
  for (const AccountId account_id : account_ids) {
    AccountChecker& account = get_account({account_id});
    account.on_session_start(client_id);
    session.emplace_back(account, session_index);
  }
  return SessionId{session_index};
}

void ShardAccounts::end_session(SessionId session_id) {
  for (AccountSession& session : std::exchange(sessions_.at(to_underlying(session_id)), {})) {
    session.unmark_early_orders();
  }
}

AccountSession* ShardAccounts::find_session(SessionId session_id, std::uint8_t account_index) {
  std::vector<AccountSession>& session = sessions_.at(to_underlying(session_id));
  return account_index < session.size() ? &session[account_index] : nullptr;
}

void ShardAccounts::apply_messages(const MessageBatch& batch) {
  prefetch_messages(batch);
  for (const MessageBatch::Message& message : batch.get_messages()) {
    if (message.is_report) {
      apply_report(message.session_id, batch.get_bytes(message));
    } else {
      apply_request(message.session_id, batch.get_bytes(message));
    }
  }
}

void ShardAccounts::prefetch_messages(const MessageBatch& batch) {
  batch.prefetch_messages();
  boost::container::static_vector<std::pair<AccountSession*, OrderId>, MessageBatch::kCapacity>
      session_orders;
  for (const MessageBatch::Message& message : batch.get_messages()) {
    const Bytes bytes = batch.get_bytes(message);
    const ouch::OrderHint hint = ouch::read_order_hint(bytes, message.is_report);
    if (AccountSession* session = find_session(message.session_id, hint.account_index)) {
      prefetch_object(*session);
      session_orders.emplace_back(session, hint.order_id);
    }
    prefetch_execution(bytes);
  }
  batch_orders_.clear();
  for (const auto& [session, order_id] : session_orders) {
    batch_orders_.emplace_back(&session->get_account(), order_id);
  }
  prefetch_orders();
}

void ShardAccounts::prefetch_execution(Bytes message) const {
  ouch::visit_if_type<ouch::Executed>(message, [&](const ouch::Executed& report) {
    state_.executions.prefetch_execution(report.match_number, report.liquidity);
  });
}

void ShardAccounts::prefetch_account_entries(const auto& records) const {
  prefetch_bytes(records.data(), records.size_bytes());  // Another core wrote them.
  for (const auto& record : records) {
    accounts_by_id_.prefetch(compute_key(record.account_id));
  }
}

void ShardAccounts::prefetch_orders() const {
  for (const auto& [account, order_id] : batch_orders_) {
    account->prefetch_order_state();
  }
  for (const auto& [account, order_id] : batch_orders_) {
    account->get_state().orders.prefetch_id(order_id);
  }
  for (const auto& [account, order_id] : batch_orders_) {
    account->get_state().orders.prefetch_order(order_id);
  }
}

void ShardAccounts::apply_request(SessionId session_id, Bytes message) {
  ++state_.result.counts.request_count;
  // A malformed request changes nothing at a gateway either.
  std::ignore = ouch::decode_request(message, [&](const auto& request) {
    if (AccountSession* session = find_session(session_id, request.account_index)) {
      session->on_request(request);
    }
  });
}

void ShardAccounts::apply_report(SessionId session_id, Bytes message) {
  CheckResult& result = state_.result;
  ++result.counts.report_count;
  const auto status = ouch::decode_report(message, [&]<typename Report>(const Report& report) {
    if constexpr (requires { report.account_index; }) {
      constexpr bool kMayEchoIndex = std::is_same_v<Report, ouch::Rejected> ||
                                     std::is_same_v<Report, ouch::AccountQueryResponse>;
      if (AccountSession* session = find_session(session_id, report.account_index)) {
        session->on_report(report);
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

void ShardAccounts::apply_log_batch(const LogBatch& batch) {
  apply_engine_records(batch.engine_records);
  apply_events(batch.stream_events);
  state_.stream_sequence = batch.stream_sequence;
  state_.result.is_stream_checked &= batch.has_stream;
  state_.result.are_engine_logs_checked &= batch.has_engine_logs;
}

void ShardAccounts::apply_engine_records(std::span<const EngineRecord> records) {
  prefetch_account_entries(records);
  batch_orders_.clear();
  for (const EngineRecord& record : records) {
    if (record.type != EngineRecordType::kCommand) {
      batch_orders_.emplace_back(&get_account({record.account_id}), record.order_id);
    }
  }
  prefetch_orders();
  std::size_t index = 0;
  for (const EngineRecord& record : records) {
    if (record.type == EngineRecordType::kCommand) {
      state_.commands.add_command(record.engine_id, Sequence{to_underlying(record.epoch)});
    } else {
      batch_orders_[index++].account->on_engine_record(record);
    }
  }
}

void ShardAccounts::apply_events(std::span<const StreamEvent> events) {
  prefetch_account_entries(events);
  batch_orders_.clear();
  for (const StreamEvent& event : events) {
    if (event.type == EventType::kTradeReport) {
      AccountChecker& account = get_account({event.account_id});
      prefetch_object(account);
      const auto report = event.get_body<TradeReport>();
      state_.executions.prefetch_execution(report.match_number, report.liquidity);
      if (report.reserve_price != report.price) {  // Otherwise the order is not looked up.
        batch_orders_.emplace_back(&account, report.order_id);
      }
    }
  }
  prefetch_orders();
  for (const StreamEvent& event : events) {
    apply_event(event);
  }
}

void ShardAccounts::apply_event(const StreamEvent& event) {
  if (event.account_id != kNoAccount) {
    get_account({event.account_id}).on_stream_event(event);
  } else if (event.type == EventType::kMarketChanged) {
    const bool is_open = event.get_body<MarketState>().phase == MarketPhase::kOpen;
    state_.expiry_end_sequence = is_open ? event.sequence : kMaxSequence;
    state_.day_number = event.get_body<MarketState>().day_number;
  } else if (event.type == EventType::kInstrumentChanged) {
    state_.bands.add_band(event.sequence, event.get_body<Instrument>());
  } else if (event.type == EventType::kFirmChanged) {
    apply_firm_change(event);
  } else if (event.type == EventType::kTradingAction) {
    if (event.get_body<TradingAction>().cancels_orders) {
      state_.halt_cancel_sequence = event.sequence;
    }
  } else if (event.type == EventType::kInstrumentStatus) {
    apply_status(event);
  } else if (event.type == EventType::kCredentialChanged) {
    state_.has_new_cancel_on_disconnect |= event.get_body<Credential>().cancel_on_disconnect;
  } else if (event.type == EventType::kAccountBound) {
    // The login may have cancel-on-disconnect.
    get_account({event.get_body<AccountBinding>().account_id}).allow_automatic_cancels();
  }
}

void ShardAccounts::apply_firm_change(const StreamEvent& event) {
  const Firm firm = event.get_body<FirmChange>().firm;
  if (firm.is_killed) {
    killed_firm_ids_.insert(firm.id);
    state_.firm_kill_end_sequence = kMaxSequence;
  } else if (killed_firm_ids_.erase(firm.id) > 0 && killed_firm_ids_.empty()) {
    state_.firm_kill_end_sequence = event.sequence;
  }
}

void ShardAccounts::apply_status(const StreamEvent& event) {
  const auto status = event.get_body<InstrumentStatus>();
  state_.trading.apply_event(event);
  state_.has_had_call |= status.cross != CrossType::kNone;
  if (status.phase == TradingPhase::kCrossing) {
    crossing_instruments_.insert(status.instrument_id);
    state_.auction_end_sequence = kMaxSequence;
  } else if (crossing_instruments_.erase(status.instrument_id) > 0 &&
             crossing_instruments_.empty()) {
    state_.auction_end_sequence = event.sequence;
  }
}

bool ShardAccounts::is_awaiting_logs() const {
  return (state_.has_stream() && !std::ranges::all_of(state_.executions.list_unpaired_executions(),
                                                      &Execution::is_from_stream)) ||
         std::ranges::any_of(accounts_, &AccountChecker::is_awaiting_logs);
}

void ShardAccounts::finish_checks() {
  if (state_.has_stream()) {
    for (const Execution& execution : state_.executions.list_unpaired_executions()) {
      get_account({execution.account_id}).on_unpaired_execution(execution);
    }
  }
  for (AccountChecker& account : accounts_) {
    account.finish_checks();
  }
}

}  // namespace kestrel::history
