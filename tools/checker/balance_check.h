#pragma once

#include <map>
#include <optional>

#include "checker/account_state.h"

namespace kestrel::history {

struct BalanceAnswer {
  Sequence sequence{};
  Epoch epoch{};
  AccountReplay::Amounts amounts;
  Money reserved;
  std::optional<Money> buy_exposure;  // Both are present in net mode.
  std::optional<Money> sell_exposure;
};

/// P3: replays an account's chain of stream events and compares each balance answer with it.
class BalanceCheck {
 public:
  /// Applies `event` to `account.replay`. Returns false if its values are out of range.
  [[nodiscard]] bool apply_event(AccountState& account, const StreamEvent& event);

  /// Compares `answer` with the replay as soon as the stream has reached its sequence.
  void on_answer(AccountState& account, const BalanceAnswer& answer);

  /// `answer` came from the account's owner after trading ended.
  void set_final_answer(const AccountState& account, const BalanceAnswer& answer);

  /// Returns true if a client was receiving the account's reports when the history ended.
  [[nodiscard]] bool has_final_answer() const { return final_answer_ && !is_killed_; }

  /// Returns the sequence of the grant of `epoch`, or kMaxSequence if the stream has not shown it.
  [[nodiscard]] Sequence find_grant_sequence(Epoch epoch) const;
  /// Likewise, for the lowest epoch above `epoch`.
  [[nodiscard]] Sequence find_next_grant_sequence(Epoch epoch) const;

  [[nodiscard]] bool is_awaiting_stream(const AccountState& account) const;
  void finish_checks(AccountState& account, bool has_undelivered_executions);

 private:
  struct FinalAnswer {
    BalanceAnswer answer;
    Exposure open_value;  // Of the account, when the answer arrived.
    Exposure executed_value;
  };

  [[nodiscard]] bool apply_body(AccountState& account, const StreamEvent& event);
  void apply_epoch(const AccountState& account, const StreamEvent& event);
  void check_pending_answers(AccountState& account, Sequence replayed_sequence);
  void check_answer(AccountState& account, const BalanceAnswer& answer) const;
  void check_final_net_exposure(const AccountState& account) const;
  void check_final_reserved(const AccountState& account, bool has_undelivered_executions) const;

  Sequence last_sequence_{};
  std::vector<BalanceAnswer> pending_answers_;
  bool is_killed_ = false;
  Epoch epoch_{};
  std::map<Epoch, Sequence> grant_sequences_;
  std::optional<FinalAnswer> final_answer_;
};

}  // namespace kestrel::history
