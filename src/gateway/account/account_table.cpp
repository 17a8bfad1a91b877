#include "gateway/account/account_table.h"

#include <algorithm>
#include <boost/hana/functional/overload.hpp>
#include <utility>

#include "gateway/session/reject_log.h"
#include "wire/message_routes.h"

namespace kestrel::gateway {

AccountTable::AccountTable(const AccountContext& context,
                           std::span<const GenesisAccount> genesis_accounts)
    : context_{context},
      current_(genesis_accounts.size()),
      rate_limiters_(genesis_accounts.size()) {
  for (const GenesisAccount& account : genesis_accounts) {
    indexes_.add_account(account.id);
  }
}

Account& AccountTable::add_account(AccountId account_id, ClientAddress client) {
  auto account = Account::create_account(context_, hold_totals_, account_id, client);
  return *noncurrent_.emplace(account_id, std::move(account))->second;
}

void AccountTable::make_current(Account& account) {
  const AccountId account_id = account.get_id();
  if (indexes_.find_index(account_id) == kNoAccountIndex) {
    current_.resize(indexes_.add_account(account_id) + 1);
    rate_limiters_.resize(current_.size());
  }
  const AccountIndex index = indexes_.find_index(account_id);
  KESTREL_ASSERT(!current_[index], "account {} is already current", account_id);
  ++current_count_;
  account.set_rate_limiter(rate_limiters_[index]);
  current_[index] = extract_account(account);
}

void AccountTable::retire_account(Account& account) {
  const AccountIndex index = indexes_.find_index(account.get_id());
  rate_limiters_[index] = account.get_rate_limiter();
  noncurrent_.emplace(account.get_id(), std::move(current_[index]));
  --current_count_;
}

void AccountTable::erase_account(Account& account) {
  if (find_current(account.get_id()) == &account) {
    retire_account(account);
  }
  extract_account(account);
}

Account::Pointer AccountTable::extract_account(const Account& account) {
  const auto [first, last] = noncurrent_.equal_range(account.get_id());
  const auto entry =
      std::find_if(first, last, [&](const auto& other) { return other.second.get() == &account; });
  KESTREL_ASSERT(entry != last, "account {} is not in the table", account.get_id());
  return std::move(noncurrent_.extract(entry).mapped());
}

inline Account* AccountTable::find_account(AccountId account_id, const auto& predicate) const {
  if (Account* const account = find_current(account_id); account != nullptr && predicate(*account))
      [[likely]] {
    return account;
  }
  const auto [first, last] = noncurrent_.equal_range(account_id);
  const auto entry =
      std::find_if(first, last, [&](const auto& other) { return predicate(*other.second); });
  return entry == last ? nullptr : entry->second.get();
}

bool AccountTable::has_unsent_requests(AccountId account_id, const OrderTracker* tracker) const {
  return find_account(account_id, [&](const Account& account) {
           return &account.get_orders() == tracker && account.has_unsent_requests();
         }) != nullptr;
}

Account* AccountTable::find_by_epoch(AccountId account_id, Epoch epoch) const {
  return find_account(account_id, [&](const Account& account) { return account.has_held(epoch); });
}

// A prefetch that misses the TLB stalls the CPU, so the page walks overlap only in a short loop.
void AccountTable::prefetch_requests() const {
  for (const auto& [account, request] : requests_) {
    prefetch_line(account);
  }
  for (const auto& [account, request] : requests_) {
    account->prefetch_order_fields();
  }
  for (const auto& [account, request] : requests_) {
    account->get_orders().prefetch_index(request.order_id);
    if (request.type == RequestType::kReplace) {
      account->get_orders().prefetch_index(request.original_order_id);
    }
  }
  for (const auto& [account, request] : requests_) {
    if (request.type != RequestType::kEnter) {
      account->get_orders().prefetch_order(
          request.type == RequestType::kReplace ? request.original_order_id : request.order_id);
    }
  }
}

void AccountTable::submit_requests() {
  if (requests_.size() > 1) {
    prefetch_requests();
  }
  for (const auto& [account, request] : requests_) {
    account->submit_request(request);
    if (const AccountIndex index = indexes_.find_index(account->get_id());
        index != kNoAccountIndex) {
      prefetch_line(&current_[index]);  // For the response.
    }
    if (account->has_held_requests()) [[unlikely]] {
      holding_.add(*account);
      mark_changed(*account);
    } else if (PendingCounts& counts = account->get_client().sink->pending_counts;
               counts.held_count > 0) [[unlikely]] {
      counts.bystander_time = context_.now.monotonic;
    }
  }
  requests_.clear();
}

void AccountTable::on_engine_messages(EngineId engine_id, ChannelClient::Delivery& delivery) {
  EngineLink& engine = context_.get_engine(engine_id);
  for (Bytes bytes = consume_message(delivery.messages); !bytes.empty();
       bytes = consume_message(delivery.messages)) {
    if (get_message_type(bytes) == MessageType::kEntryStamp) {
      engine.on_entry_stamp(load_value<EntryStamp>(bytes));
      continue;
    }
    const WallTime commit_time = delivery.commit_times.get_commit_time(bytes);
    if (get_message_type(bytes) != MessageType::kOrderResponse) [[unlikely]] {
      flush_responses();
      on_rare_message(engine_id, bytes, commit_time);
      continue;
    }
    // Filled in place: the copy of a struct that was just written waits for every earlier store.
    EngineResponse& response = responses_[response_count_++];
    response.engine_id = engine_id;
    response.message = load_value<OrderResponse>(bytes);
    response.entry_time = engine.get_entry_time();
    response.commit_time = commit_time;
    response.request = engine.take_pending_request(response.message);
    if (response_count_ == responses_.size()) [[unlikely]] {
      apply_responses();
    }
  }
}

void AccountTable::prefetch_responses() const {
  boost::container::static_vector<std::pair<const Account*, OrderId>, kPrefetchBatchSize> orders;
  for (const EngineResponse& response : std::span{responses_.data(), response_count_}) {
    if (const Account* const account = find_current(response.message.account_id)) [[likely]] {
      orders.emplace_back(account, response.message.order_id);
    }
  }
  for (const auto& [account, order_id] : orders) {
    account->prefetch_order_fields();
  }
  if (orders.size() == 1) {
    return;
  }
  for (const auto& [account, order_id] : orders) {
    account->get_orders().prefetch_index(order_id);
  }
  for (const auto& [account, order_id] : orders) {
    account->get_orders().prefetch_order(order_id);
  }
}

void AccountTable::apply_responses() {
  prefetch_responses();
  for (const EngineResponse& response : std::span{responses_.data(), response_count_}) {
    apply_response(response);
  }
  response_count_ = 0;
}

inline void AccountTable::apply_response(const EngineResponse& response) {
  const auto get_epoch = [&](const Account& account) {
    return response.request ? response.request->epoch
                            : response.message.epoch.expand(account.get_epoch());
  };
  Account* const account = find_account(response.message.account_id, [&](const Account& candidate) {
    return candidate.get_epoch() != Epoch{} && candidate.has_held(get_epoch(candidate));
  });
  if (account == nullptr) [[unlikely]] {
    return record_unreported_reject(response);
  }
  account->on_response(get_epoch(*account), response);
  if (account->has_held_requests() || account->is_epoch_stale() ||
      account->get_state() == AccountState::kMoved) [[unlikely]] {
    mark_changed(*account);
  }
}

[[gnu::noinline]] void AccountTable::record_unreported_reject(const EngineResponse& response) {
  const OrderResponse& message = response.message;
  // As in a session, only a request that uses up an order id has a reject of its own.
  const bool has_own_order_id = message.order_id != OrderId{} &&
                                message.completed_request != MessageType::kCancelRequest &&
                                message.completed_request != MessageType::kModifyRequest;
  if (message.outcome != Outcome::kRejected || !has_own_order_id || rejects_ == nullptr) {
    return;
  }
  const Instrument* const instrument =
      context_.reference_data.find_instrument(message.instrument_id);
  rejects_->add_reject(message.account_id,
                       {.time = response.entry_time,
                        .order_id = message.order_id,
                        .reason = static_cast<RejectReason>(message.code),
                        .symbol = instrument != nullptr ? instrument->symbol : Symbol{}});
}

void AccountTable::on_rare_message(EngineId engine_id, Bytes message, WallTime commit_time) {
  EngineLink& engine = context_.get_engine(engine_id);
  const auto handlers = boost::hana::overload(
      [&](const OpenOrder& order) {
        if (Account* const account = find_by_epoch(order.account_id, order.epoch)) {
          account->on_open_order(engine_id, order, engine.get_entry_time());
        }
      },
      [&](const FenceReply& reply) {
        engine.on_fence_reply(reply);
        Account* const account = reply.is_kill ? find_current(reply.account_id)
                                               : find_by_epoch(reply.account_id, reply.epoch);
        if (account == nullptr) {
          return;
        }
        if (reply.is_kill) {
          account->on_kill_fence_reply(engine_id, reply, commit_time);
        } else {
          account->on_fence_reply(engine_id, reply, commit_time);
        }
        mark_changed(*account);
      },
      [&](const PagedFenceReply& reply) {
        if (Account* const account = find_by_epoch(reply.account_id, reply.epoch)) {
          account->on_paged_fence_reply(engine_id, reply, commit_time);
          mark_changed(*account);
        }
      },
      [&](const RestatementEnd& end) {
        engine.on_fence_answered(end.account_id);
        if (Account* const account = find_by_epoch(end.account_id, end.epoch)) {
          account->on_restatement_end(engine_id);
          mark_changed(*account);
        }
      },
      [&](const BrokenExecution& execution) {
        if (Account* const account =
                find_account(execution.account_id, [&](const Account& candidate) {
                  return candidate.has_held(execution.epoch) ||
                         candidate.may_be_killed_with(execution);
                })) {
          account->on_broken_execution(engine_id, execution, engine.get_entry_time());
        }
      },
      [&](const DayReply& reply) { engine.on_day_reply(reply.day_number); },
      [&](const CredentialReply& reply) { engine.on_credential_reply(reply); },
      [&](const OrderIdReply& reply) { order_id_replies_.push_back(reply); },
      [](const SupersededOrderResponse&) {},  // Only an earlier release's log produces it.
      [](const OrderResponse&) {}, [](const EntryStamp&) {});  // See on_engine_messages.
  EngineToGateway::visit_message(message, handlers);
}

void AccountTable::retry_requests(Account& account) {
  account.retry_requests();
  if (account.has_timeouts()) {
    holding_.add(account);
  }
}

void AccountTable::retry_holding_accounts(std::size_t max_count) {
  holding_.drain([this](Account& account) { retry_requests(account); }, max_count);
}

}  // namespace kestrel::gateway
