#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "wire/account_move.h"
#include "wire/stream_event.h"

namespace kestrel {

/// The recorded moves of accounts between firms, in this generation and its ancestors. An event
/// belongs to the firm that its account had after the moves that precede it. An account without a
/// recorded move has made all its orders under its current firm, unless it moved before
/// RuleVersion::kRelease041.
class FirmHistory {
 public:
  /// Ignores the events that concern other reference data, and repeated ones.
  void apply_event(const StreamEvent& event);
  /// Appends the events that rebuild this object, in the same order on every host.
  void append_genesis_events(std::vector<GenesisEvent>& events) const;
  void add_move(const AccountMove& move);
  void add_boundary(const MoveBoundary& boundary);
  /// Adds what `source` has about `account_id`.
  void copy_account(const FirmHistory& source, AccountId account_id);

  /// Returns them by account, then by sequence.
  [[nodiscard]] std::vector<AccountMove> list_moves() const;
  [[nodiscard]] std::vector<MoveBoundary> list_boundaries() const;
  /// Returns 0 if there is none.
  [[nodiscard]] Sequence get_last_move_sequence() const { return last_move_sequence_; }
  /// Returns the oldest first.
  [[nodiscard]] std::span<const AccountMove> get_moves(AccountId account_id) const;
  /// Returns the ascending accounts that have joined or left the firm by a recorded move.
  [[nodiscard]] std::vector<AccountId> list_moved_accounts(FirmId firm_id) const;
  [[nodiscard]] std::size_t count_earlier_moves(AccountId account_id, Sequence sequence) const;
  /// This object must be at least as new as the match's trade reports.
  [[nodiscard]] std::size_t count_earlier_moves(AccountId account_id,
                                                MatchNumber match_number) const;
  /// Returns the account's firm after its first `move_count` moves, or std::nullopt if it has none.
  [[nodiscard]] std::optional<FirmId> find_firm(AccountId account_id, std::size_t move_count) const;

 private:
  [[nodiscard]] bool precedes_match(const AccountMove& move, MatchNumber match_number) const;

  boost::unordered_flat_map<AccountId, std::vector<AccountMove>> moves_;
  std::map<FirmId, std::set<AccountId>> account_ids_;
  /// Each MoveBoundary::last_match_number.
  std::map<std::pair<Sequence, EngineId>, MatchNumber> boundaries_;
  Sequence last_move_sequence_{};
};

}  // namespace kestrel
