#include "admin/queries/account_history.h"

#include <ranges>

#include "stream/client/range_fetcher.h"
#include "wire/setting_link.h"

namespace kestrel::admin {
namespace {

/// Returns the valid sequences of the earlier generation that ends at `last`.
SequenceRange get_kept_range(Sequence last) {
  return {get_generation_range(get_generation(last)).after, last};
}

/// Returns the account's first (kEvents) or last (kLastEvent) event in the request's range.
ApiResult<std::optional<StreamEvent>> fetch_event(ClusterReader& reader, AccountRequest request) {
  while (!request.range.is_empty()) {
    const auto page = reader.fetch_account_page(request);
    KESTREL_RETURN_IF_ERROR(page);
    if (!page->events.empty()) {
      return page->events.front();
    }
    request.range = page->unread_range;
  }
  return std::nullopt;
}

/// For an account of the genesis, and a `sequence` of an earlier generation.
ApiResult<bool> is_created_after(ClusterReader& reader, const Genesis& genesis,
                                 AccountId account_id, Sequence sequence) {
  for (const Sequence last : genesis.previous_last_sequences) {
    const SequenceRange range{std::max(sequence, get_kept_range(last).after), last};
    const auto event = fetch_event(reader, {range, account_id, AccountQuery::kEvents});
    KESTREL_RETURN_IF_ERROR(event);
    if (*event) {
      return (*event)->type == EventType::kAccountCreated;
    }
  }
  return false;
}

/// Appends the account's events, newest first, until there are `max_count`.
ApiResult<> walk_generations(ClusterReader& reader, const Genesis& genesis,
                             const AccountLedger& ledger, std::size_t max_count,
                             std::vector<StreamEvent>& events) {
  const auto needs_more = [&] {
    return events.empty() ||
           (events.size() < max_count && events.back().type != EventType::kAccountCreated);
  };
  const auto walk_chain = [&](Sequence chain_head) {
    return reader.walk_chain(ledger.account_id, {.last = chain_head},
                             [&](const StreamEvent& event) {
                               events.push_back(resolve_setting_link(event));
                               return needs_more();
                             });
  };
  KESTREL_RETURN_IF_ERROR(walk_chain(ledger.last_sequence));
  for (const Sequence last : std::views::reverse(genesis.previous_last_sequences)) {
    if (needs_more()) {
      const auto event =
          fetch_event(reader, {get_kept_range(last), ledger.account_id, AccountQuery::kLastEvent});
      KESTREL_RETURN_IF_ERROR(event);
      KESTREL_RETURN_IF_ERROR(walk_chain(*event ? (*event)->sequence : Sequence{}));
    }
  }
  if (needs_more() && get_oldest_sequence(genesis) != Sequence{}) {
    return make_api_error(kNotRetained, "the oldest generations are not kept");
  }
  return {};
}

}  // namespace

Sequence get_oldest_sequence(const Genesis& genesis) {
  const auto& last_sequences = genesis.previous_last_sequences;
  return last_sequences.empty() ? get_base_sequence(genesis)
                                : get_kept_range(last_sequences.front()).after;
}

bool is_void_sequence(const Genesis& genesis, Sequence sequence) {
  return std::ranges::any_of(genesis.previous_last_sequences, [&](Sequence last) {
    return get_generation(last) == get_generation(sequence) && sequence > last;
  });
}

ApiResult<PastAmounts> fetch_past_amounts(ClusterReader& reader, const Genesis& genesis,
                                          const LedgerSnapshot& snapshot, Sequence sequence) {
  const AccountId account_id = snapshot.ledger.account_id;
  const auto& last_sequences = genesis.previous_last_sequences;
  const bool is_earlier = sequence < get_base_sequence(genesis);
  if (sequence < get_oldest_sequence(genesis) || sequence > snapshot.sequence) {
    return make_api_error(kInvalidArgument,
                          "sequence: {} is outside the stream, which spans {} to {}", sequence,
                          get_oldest_sequence(genesis), snapshot.sequence);
  }
  const auto last = std::ranges::find(last_sequences, get_generation(sequence), get_generation);
  if (is_earlier && (last == last_sequences.end() || sequence > *last)) {
    return make_api_error(kInvalidArgument,
                          "sequence: {} is void, because generation {} ended before it", sequence,
                          get_generation(sequence));
  }
  const auto fetch_change = [&](SequenceRange range) {
    return reader.try_fetch_account_page({range, account_id, AccountQuery::kChange});
  };
  const auto make_creation_error = [&] {
    return make_api_error(kUnknownAccount, "account {} was created after sequence {}", account_id,
                          sequence);
  };
  const auto account = std::ranges::find(genesis.accounts, account_id, &GenesisAccount::id);
  const bool is_in_genesis = account != genesis.accounts.end();
  if (!is_earlier) {
    auto amounts = roll_back_amounts(snapshot.ledger, is_in_genesis ? account->filled : Money{},
                                     sequence, fetch_change);
    return amounts && !is_in_genesis && !amounts->has_events ? make_creation_error() : amounts;
  }
  if (!is_in_genesis) {
    return make_creation_error();
  }
  // The genesis has the amounts at the previous generation's end. Only the first starts without
  // fills.
  AccountLedger ledger = make_ledger(*account, genesis.generation);
  ledger.last_sequence = last_sequences.back();
  const auto initial_filled =
      get_oldest_sequence(genesis) == Sequence{} ? std::optional{Money{}} : std::nullopt;
  auto amounts = roll_back_amounts(ledger, initial_filled, sequence, fetch_change, last_sequences);
  if (!amounts || amounts->balance != Money{}) {
    return amounts;
  }
  const auto is_too_early = is_created_after(reader, genesis, account_id, sequence);
  KESTREL_RETURN_IF_ERROR(is_too_early);
  return *is_too_early ? make_creation_error() : amounts;
}

ApiResult<AccountHistory> fetch_account_history(ClusterReader& reader, const Genesis& genesis,
                                                const AccountLedger& ledger,
                                                std::size_t max_count) {
  AccountHistory history;
  const auto result = walk_generations(reader, genesis, ledger, max_count, history.events);
  history.is_trimmed = !result && result.error().kind.http_status == kNotRetained.http_status;
  if (!history.is_trimmed) {
    KESTREL_RETURN_IF_ERROR(result);
  }
  return history;
}

}  // namespace kestrel::admin
