#pragma once

#include <deque>

#include "checker/account_session.h"
#include "checker/input_backlog.h"
#include "core/probing_table.h"

namespace kestrel::history {

/// The accounts and sessions of one shard. It passes each input of a batch to its account, in
/// order, and prefetches for the inputs that follow.
class ShardAccounts {
 public:
  explicit ShardAccounts(ShardState state) : state_{std::move(state)} {}

  [[nodiscard]] ShardState& get_state() { return state_; }
  [[nodiscard]] std::size_t count_accounts() const { return accounts_.size(); }
  /// Creates the account from `config` if it is new.
  AccountChecker& get_account(const AccountConfig& config);

  [[nodiscard]] SessionId start_session(std::uint32_t client_id,
                                        std::span<const AccountId> account_ids);
  void end_session(SessionId session_id);

  void add_engine_set(const EngineSetChange& change);
  /// Ignores the events of accounts that this shard lacks.
  void add_genesis_events(std::span<const StreamEvent> events);
  void apply_messages(std::span<const ClientMessage> messages);
  void apply_log_batch(const LogBatch& batch);

  [[nodiscard]] bool is_awaiting_logs() const;
  void finish_checks();

 private:
  struct AccountEntry {
    std::uint64_t id = 0;  // The AccountId plus 1, because 0 marks an empty slot.
    AccountChecker* account = nullptr;
  };

  /// What an input probably refers to.
  struct Hint {
    AccountSession* session = nullptr;
    AccountChecker* account = nullptr;
    OrderId order_id{};
  };

  [[nodiscard]] AccountSession* find_session(SessionId session_id, std::uint8_t account_index) {
    std::vector<AccountSession>& session = sessions_.at(to_underlying(session_id));
    return account_index < session.size() ? &session[account_index] : nullptr;
  }
  [[nodiscard]] AccountChecker& find_or_add_account(AccountId account_id);
  void run_stages(std::size_t count, auto&& prefetch_input, auto&& prefetch_account,
                  auto&& apply_input);
  void prefetch_record(const auto& record) const;
  void apply_request(SessionId session_id, Bytes message);
  void apply_report(SessionId session_id, Bytes message);
  void apply_engine_records(std::span<const EngineRecord> records);
  void apply_events(std::span<const StreamEvent> events);
  void apply_event(const StreamEvent& event);
  void apply_limit_event(const StreamEvent& event);
  void apply_firm_change(const StreamEvent& event);
  void apply_status(const StreamEvent& event);

  ShardState state_;
  std::set<InstrumentId> crossing_instruments_;
  std::set<FirmId> killed_firm_ids_;
  std::deque<AccountChecker> accounts_;
  ProbingTable<AccountEntry> accounts_by_id_;
  std::vector<std::vector<AccountSession>> sessions_;  // Indexed by SessionId and UserRefIdx.
  std::vector<Hint> hints_;                            // Of the batch that is being applied.
};

}  // namespace kestrel::history
