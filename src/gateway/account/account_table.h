#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "gateway/account/account.h"

namespace kestrel::gateway {

class RejectLog;

/// Owns a gateway's accounts, and passes requests and engine messages to them.
///
/// At peak a read holds one request, and a datagram one response. Both are therefore collected
/// until the next flush, so that their cache misses overlap.
class AccountTable {
 public:
  AccountTable(const AccountContext& context, std::span<const GenesisAccount> genesis_accounts);

  /// `rejects` gets each reject of an engine that arrives after its account's session has ended.
  void set_reject_log(RejectLog& rejects) { rejects_ = &rejects; }

  /// Returns an account that is not current. It can hold requests until its grant.
  Account& add_account(AccountId account_id, ClientAddress client);
  /// No other account with this id may be current. `account` inherits the rate limiter of the last,
  /// so that a new login does not refill it.
  void make_current(Account& account);
  /// Leaves `account` visible to find_by_epoch only, so that its last responses still arrive.
  void retire_account(Account& account);
  /// No request of `account` may be waiting for a flush.
  void erase_account(Account& account);

  void add_request(Account& account, const ClientRequest& request) {
    if (requests_.empty()) {
      account.prefetch_order_fields();
    }
    requests_.push_back({&account, request});
    if (requests_.size() == kPrefetchBatchSize) [[unlikely]] {
      flush_requests();
    }
  }
  [[nodiscard]] const HoldTotals& get_hold_totals() const { return hold_totals_; }
  void flush_requests() {
    if (!requests_.empty()) {
      submit_requests();
    }
  }

  void on_engine_messages(EngineId engine_id, ChannelClient::Delivery& delivery);
  void drain_order_id_replies(auto&& handler) {
    std::ranges::for_each(order_id_replies_, handler);
    order_id_replies_.clear();
  }
  void flush_responses() {
    if (response_count_ > 0) {
      apply_responses();
    }
  }

  /// Returns the account that has been made current and has not moved, or null.
  [[nodiscard]] Account* find_current(AccountId account_id) const {
    const AccountIndex index = indexes_.find_index(account_id);
    return index == kNoAccountIndex ? nullptr : current_[index].get();
  }
  /// Returns the account, moved or not, that has held `epoch`, or null.
  [[nodiscard]] Account* find_by_epoch(AccountId account_id, Epoch epoch) const;
  /// Returns Account::has_unsent_requests of the account with `tracker`, or false if it is gone.
  [[nodiscard]] bool has_unsent_requests(AccountId account_id, const OrderTracker* tracker) const;

  /// Returns the current accounts by AccountIndex, with null for the others.
  [[nodiscard]] std::span<const Account::Pointer> get_slots() const { return current_; }
  [[nodiscard]] std::size_t get_current_count() const { return current_count_; }
  /// `visitor` may retire its account, but must not add or erase any.
  void visit_current(auto&& visitor) const {
    for (const auto& account : current_) {
      if (account) {
        visitor(*account);
      }
    }
  }

  /// Also visits the other accounts. `visitor` must not add, retire or erase any.
  void visit_all(auto&& visitor) const {
    visit_current(visitor);
    for (const auto& [account_id, account] : noncurrent_) {
      visitor(*account);
    }
  }

  /// Makes the next drain_changed continue whatever waits for `account`.
  void mark_changed(Account& account) { changed_.add(account); }
  void drain_changed(auto&& handler) { changed_.drain(handler); }
  [[nodiscard]] bool has_changed_accounts() const { return !changed_.is_empty(); }

  void retry_requests(Account& account);
  /// Retries up to `max_count` of the accounts that hold requests, in rotation.
  void retry_holding_accounts(std::size_t max_count = SIZE_MAX);
  [[nodiscard]] bool has_holding_accounts() const { return !holding_.is_empty(); }

 private:
  struct BatchedRequest {
    Account* account;
    ClientRequest request;
  };

  /// `account` is not current.
  Account::Pointer extract_account(const Account& account);
  void submit_requests();
  void prefetch_requests() const;
  void prefetch_responses() const;
  void apply_responses();
  void apply_response(const EngineResponse& response);
  void record_unreported_reject(const EngineResponse& response);
  void on_rare_message(EngineId engine_id, Bytes message, WallTime commit_time);
  /// `predicate` selects among the accounts of `account_id`, the current one first.
  [[nodiscard]] Account* find_account(AccountId account_id, const auto& predicate) const;

  const AccountContext& context_;
  HoldTotals hold_totals_;
  WorkList<Account, ChangedTag> changed_;
  WorkList<Account, HoldingTag> holding_;
  AccountIndexMap indexes_;
  std::vector<Account::Pointer> current_;   // By AccountIndex.
  std::vector<RateLimiter> rate_limiters_;  // By AccountIndex; stale while the account is current.
  std::size_t current_count_ = 0;
  std::multimap<AccountId, Account::Pointer> noncurrent_;
  boost::container::static_vector<BatchedRequest, kPrefetchBatchSize> requests_;
  std::size_t response_count_ = 0;
  std::array<EngineResponse, kPrefetchBatchSize> responses_;
  std::vector<OrderIdReply> order_id_replies_;
  RejectLog* rejects_ = nullptr;
};

}  // namespace kestrel::gateway
