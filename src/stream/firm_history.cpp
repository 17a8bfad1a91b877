#include "stream/firm_history.h"

#include <algorithm>

#include "wire/stream_messages.h"

namespace kestrel {

void FirmHistory::apply_event(const StreamEvent& event) {
  if (event.type == EventType::kAccountMoved) {
    add_move(event.get_body<AccountMove>());
  } else if (event.type == EventType::kMoveApplied) {
    add_boundary(event.get_body<MoveBoundary>());
  }
}

void FirmHistory::append_genesis_events(std::vector<GenesisEvent>& events) const {
  const auto append_event = [&](EventType type, const auto& body) {
    events.push_back(
        {.type = to_underlying(type), .body = make_event(type, kNoAccount, body).body});
  };
  for (const AccountMove& move : list_moves()) {
    append_event(EventType::kAccountMoved, move);
  }
  for (const MoveBoundary& boundary : list_boundaries()) {
    append_event(EventType::kMoveApplied, boundary);
  }
}

std::vector<AccountMove> FirmHistory::list_moves() const {
  std::vector<AccountMove> all_moves;
  for (const auto& [account_id, moves] : moves_) {
    all_moves.insert(all_moves.end(), moves.begin(), moves.end());
  }
  std::ranges::sort(all_moves, {}, [](const AccountMove& move) {
    return std::pair{move.account_id, move.sequence};
  });
  return all_moves;
}

std::vector<MoveBoundary> FirmHistory::list_boundaries() const {
  std::vector<MoveBoundary> boundaries;
  boundaries.reserve(boundaries_.size());
  for (const auto& [key, match_number] : boundaries_) {
    boundaries.push_back({key.first, match_number});
  }
  return boundaries;
}

void FirmHistory::add_boundary(const MoveBoundary& boundary) {
  boundaries_[{boundary.move_sequence, get_engine_id(boundary.last_match_number)}] =
      boundary.last_match_number;
}

void FirmHistory::copy_account(const FirmHistory& source, AccountId account_id) {
  if (moves_.contains(account_id)) {
    return;
  }
  for (const AccountMove& move : source.get_moves(account_id)) {
    add_move(move);
    boundaries_.insert(source.boundaries_.lower_bound({move.sequence, EngineId{}}),
                       source.boundaries_.lower_bound({move.sequence + 1, EngineId{}}));
  }
}

std::span<const AccountMove> FirmHistory::get_moves(AccountId account_id) const {
  const auto entry = moves_.find(account_id);
  return entry == moves_.end() ? std::span<const AccountMove>{} : entry->second;
}

std::vector<AccountId> FirmHistory::list_moved_accounts(FirmId firm_id) const {
  const auto entry = account_ids_.find(firm_id);
  return entry == account_ids_.end() ? std::vector<AccountId>{}
                                     : std::vector(entry->second.begin(), entry->second.end());
}

std::size_t FirmHistory::count_earlier_moves(AccountId account_id, Sequence sequence) const {
  const auto moves = get_moves(account_id);
  return std::ranges::lower_bound(moves, sequence, {}, &AccountMove::sequence) - moves.begin();
}

std::size_t FirmHistory::count_earlier_moves(AccountId account_id, MatchNumber match_number) const {
  const auto moves = get_moves(account_id);
  const auto is_earlier = [&](const AccountMove& move) {
    return precedes_match(move, match_number);
  };
  return std::ranges::partition_point(moves, is_earlier) - moves.begin();
}

std::optional<FirmId> FirmHistory::find_firm(AccountId account_id, std::size_t move_count) const {
  const auto moves = get_moves(account_id);
  if (moves.empty()) {
    return std::nullopt;
  }
  return move_count < moves.size() ? moves[move_count].previous_firm_id : moves.back().firm_id;
}

void FirmHistory::add_move(const AccountMove& move) {
  std::vector<AccountMove>& moves = moves_[move.account_id];
  const auto next = std::ranges::lower_bound(moves, move.sequence, {}, &AccountMove::sequence);
  if (next == moves.end() || next->sequence != move.sequence) {
    moves.insert(next, move);
    last_move_sequence_ = std::max(last_move_sequence_, move.sequence);
    account_ids_[move.previous_firm_id].insert(move.account_id);
    account_ids_[move.firm_id].insert(move.account_id);
  }
}

// An engine's boundary precedes its later trades in the stream, so a match without one is earlier.
bool FirmHistory::precedes_match(const AccountMove& move, MatchNumber match_number) const {
  const std::uint8_t generation = get_generation(Sequence{to_underlying(match_number)});
  if (generation != get_generation(move.sequence)) {
    return generation > get_generation(move.sequence);
  }
  const EngineId engine_id = get_engine_id(match_number);
  if (to_underlying(engine_id) >= move.engine_count) {
    return true;  // The engine was added later.
  }
  const auto boundary = boundaries_.find({move.sequence, engine_id});
  return boundary != boundaries_.end() && boundary->second < match_number;
}

}  // namespace kestrel
