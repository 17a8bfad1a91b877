#include "checker/shard_accounts.h"

#include "wire/ouch_order_hint.h"

namespace kestrel::history {
namespace {

std::uint64_t compute_key(AccountId account_id) {
  return std::uint64_t{to_underlying(account_id)} + 1;
}

}  // namespace

/// `prefetch_account` sets the account of an input's hint, or leaves it null if no order is needed.
void ShardAccounts::run_stages(std::size_t count, auto&& prefetch_input, auto&& prefetch_account,
                               auto&& apply_input) {
  hints_.resize(std::max(hints_.size(), count));
  const auto prefetch_id = [&](std::size_t index) {
    if (const Hint& hint = hints_[index]; hint.account != nullptr) {
      hint.account->get_state().orders.prefetch_id(hint.order_id);
    }
  };
  const auto prefetch_order = [&](std::size_t index) {
    if (const Hint& hint = hints_[index]; hint.account != nullptr) {
      hint.account->get_state().orders.prefetch_order(hint.order_id);
    }
  };
  run_pipeline(count, prefetch_input, prefetch_account, prefetch_id, prefetch_order, apply_input);
}

void ShardAccounts::prefetch_record(const auto& record) const {
  constexpr std::size_t kDistance = 16;  // Another core wrote the records.
  prefetch_line(&record + kDistance);
  accounts_by_id_.prefetch(compute_key(record.account_id));
}

AccountChecker& ShardAccounts::find_or_add_account(AccountId account_id) {
  const AccountEntry* const entry = accounts_by_id_.find(compute_key(account_id));
  return entry != nullptr ? *entry->account : get_account({account_id});
}

AccountChecker& ShardAccounts::get_account(const AccountConfig& config) {
  if (const AccountEntry* entry = accounts_by_id_.find(compute_key(config.id))) {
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

void ShardAccounts::add_engine_set(const EngineSetChange& change) {
  state_.engine_sets[change.account_id][change.void_epoch] = change.engines;
}

void ShardAccounts::add_genesis_events(std::span<const StreamEvent> events) {
  std::ranges::for_each(events, std::bind_front(&ShardAccounts::apply_limit_event, this));
}

void ShardAccounts::apply_limit_event(const StreamEvent& event) {
  const AccountId account_id = event.type == EventType::kPositionLimitSet
                                   ? event.get_body<PositionLimit>().account_id
                                   : event.account_id;
  if (account_id == kNoAccount) {
    state_.limits.on_event(event);
  } else if (const AccountEntry* const entry = accounts_by_id_.find(compute_key(account_id))) {
    entry->account->on_limit_event(event);
  }
}

void ShardAccounts::apply_messages(std::span<const ClientMessage> messages) {
  const auto read_hint = [&](std::size_t index) {
    const ClientMessage& message = messages[index];
    const Bytes bytes = message.bytes;
    const ouch::OrderHint hint = ouch::read_order_hint(bytes, message.is_report);
    AccountSession* const session = find_session(message.session_id, hint.account_index);
    hints_[index] = {session, nullptr, hint.order_id};
    prefetch_line(session);
    ouch::visit_if_type<ouch::Executed>(bytes, [&](const ouch::Executed& report) {
      state_.executions.prefetch_execution(report.match_number, report.liquidity);
    });
  };
  const auto prefetch_account = [&](std::size_t index) {
    if (Hint& hint = hints_[index]; hint.session != nullptr) {
      hint.account = &hint.session->get_account();
      messages[index].is_report ? hint.account->prefetch_for_report()
                                : hint.account->prefetch_for_request();
    }
  };
  run_stages(messages.size(), read_hint, prefetch_account, [&](std::size_t index) {
    const ClientMessage& message = messages[index];
    if (message.is_report) {
      apply_report(message.session_id, message.bytes);
    } else {
      apply_request(message.session_id, message.bytes);
    }
  });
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
  const auto prefetch_account = [&](std::size_t index) {
    const EngineRecord& record = records[index];
    hints_[index] = {.order_id = record.order_id};
    if (record.type != EngineRecordType::kCommand) {
      hints_[index].account = &find_or_add_account(record.account_id);
      hints_[index].account->prefetch_for_engine_record(record.engine_id);
    }
  };
  const auto apply_record = [&](std::size_t index) {
    const EngineRecord& record = records[index];
    if (record.type != EngineRecordType::kCommand) {
      hints_[index].account->on_engine_record(record);
    } else if (record.account_id == kNoAccount) {
      state_.commands.add_command(record.engine_id, Sequence{to_underlying(record.epoch)});
    } else {
      state_.commands.add_break_cancel(record.engine_id, record.account_id, record.quantity != 0);
    }
  };
  run_stages(
      records.size(), [&](std::size_t index) { prefetch_record(records[index]); }, prefetch_account,
      apply_record);
}

void ShardAccounts::apply_events(std::span<const StreamEvent> events) {
  const auto prefetch_account = [&](std::size_t index) {
    hints_[index] = {};
    if (const StreamEvent& event = events[index]; event.type == EventType::kTradeReport) {
      AccountChecker& account = find_or_add_account(event.account_id);
      account.prefetch_for_trade_report();
      const auto report = event.get_body<TradeReport>();
      state_.executions.prefetch_execution(report.match_number, report.liquidity);
      if (report.reserve_price != report.price) {  // Otherwise the order is not looked up.
        hints_[index] = {.account = &account, .order_id = report.order_id};
      }
    }
  };
  run_stages(
      events.size(), [&](std::size_t index) { prefetch_record(events[index]); }, prefetch_account,
      [&](std::size_t index) { apply_event(events[index]); });
}

void ShardAccounts::apply_event(const StreamEvent& event) {
  if (event.account_id != kNoAccount) {
    return find_or_add_account(event.account_id).on_stream_event(event);
  }
  apply_limit_event(event);
  if (event.type == EventType::kMarketChanged) {
    const bool is_open = event.get_body<MarketState>().phase == MarketPhase::kOpen;
    state_.expiry_end_sequence = is_open ? event.sequence : kMaxSequence;
    state_.day_number = event.get_body<MarketState>().day_number;
  } else if (event.type == EventType::kInstrumentChanged) {
    state_.bands.add_band(event.sequence, event.get_body<Instrument>());
  } else if (event.type == EventType::kEngineSetChanged) {
    add_engine_set(event.get_body<EngineSetChange>());
  } else if (event.type == EventType::kFirmChanged) {
    apply_firm_change(event);
  } else if (event.type == EventType::kTradingAction) {
    if (event.get_body<TradingAction>().cancels_orders) {
      state_.halt_cancel_sequence = event.sequence;
    }
  } else if (event.type == EventType::kInstrumentStatus) {
    apply_status(event);
  } else if (event.type == EventType::kBreakOrdered) {
    const auto order = event.get_body<BreakOrder>();
    const Money value = compute_notional(order.price, std::min(order.quantity, kMaxQuantity));
    get_account({order.buyer.account_id}).on_break_ordered(/*is_buy=*/true, value);
    get_account({order.seller.account_id}).on_break_ordered(/*is_buy=*/false, value);
  } else if (event.type == EventType::kCredentialChanged) {
    state_.has_new_cancel_on_disconnect |= event.get_body<Credential>().cancel_on_disconnect;
  } else if (event.type == EventType::kAccountBound &&
             event.get_body<AccountBinding>().account_id != kNoAccount) {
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
