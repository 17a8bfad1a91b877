#include "recovery/journal_tail.h"

#include <xxhash.h>

#include "wire/event_definitions.h"
#include "wire/sequencer_messages.h"
#include "wire/setting_link.h"
#include "wire/stream_messages.h"

namespace kestrel {
namespace {

using enum EventType;

/// Where the sequencer's commands put an event.
enum class EventPosition : std::uint8_t { kAlone, kFirst, kLast, kAny };

bool is_batched_engine_set(const StreamEvent& event) {
  return event.type == kEngineSetChanged && event.get_body<EngineSetChange>().is_batched;
}

EventPosition classify_event(const StreamEvent& event, const StreamEvent* previous_event) {
  switch (event.type) {
    case kTradeReport:
    case kTradeBroken:
      return is_maker_report(event.get_body<TradeReport>().liquidity) ? EventPosition::kFirst
                                                                      : EventPosition::kLast;
    case kMarketChanged:
      return event.get_body<MarketState>().phase == MarketPhase::kOpen ? EventPosition::kLast
                                                                       : EventPosition::kAlone;
    case kWithdrawal:
      return event.get_body<CreditMove>().has_recipient ? EventPosition::kFirst
                                                        : EventPosition::kAlone;
    case kDeposit:
      return previous_event != nullptr && previous_event->type == kWithdrawal
                 ? EventPosition::kLast
                 : EventPosition::kAlone;
    case kSettingLinked:
      return is_batched_engine_set(resolve_setting_link(event)) ? EventPosition::kAny
                                                                : EventPosition::kFirst;
    case kEngineSetChanged:
      return is_batched_engine_set(event) ? EventPosition::kAny : EventPosition::kLast;
    case kPositionLimitSet:
    case kNextBalanceSet:
      return previous_event != nullptr && previous_event->type == kSettingLinked
                 ? EventPosition::kLast
                 : EventPosition::kAny;
    case kFirmChanged:
      return event.get_body<FirmChange>().is_imported ? EventPosition::kAny : EventPosition::kAlone;
    case kExposureModeSet:
      return event.get_body<ModeChange>().is_imported ? EventPosition::kAny : EventPosition::kAlone;
    case kEpochGranted:
    case kInstrumentLimitsSet:
    case kSymbolRestricted:
    case kAccountKilled:
    case kAccountReinstated:
    case kMassCancelOrdered:
    case kKillConfirmed:
    case kTradingAction:
    case kInstrumentStatus:
    case kTradingRulesChanged:
    case kOperatorChanged:
    case kBreakOrdered:
    case kMoveApplied:
      return EventPosition::kAlone;
    // Imports, logins and the start of a day have any number of these.
    case kAccountCreated:
    case kLimitsChanged:
    case kFilledReset:
    case kLoginDisabled:
    case kInstrumentChanged:
    case kCredentialChanged:
    case kAccountBound:
    case kBalanceSet:
    case kCreditRetained:
    case kLastPriceSet:
    case kAccountMoved:
    case kFirmAssigned:
    case kAccountClosed:
      break;
  }
  return EventPosition::kAny;
}

bool is_requested(const StreamEvent& event) {
  if (event.type == kMarketChanged) {
    return event.get_body<MarketState>().phase != MarketPhase::kClosed;
  }
  return event.type != kTradeReport && event.type != kEpochGranted &&
         event.type != kKillConfirmed && event.type != kCreditRetained &&
         event.type != kInstrumentStatus && event.type != kBreakOrdered &&
         event.type != kLastPriceSet && event.type != kMoveApplied &&
         !is_firm_action(event, FirmAction::kConfirmKill);
}

/// For a transfer, and for an audit record without a hash. Exact for an action whose event has all
/// of its arguments. For another, such as an import, the hash differs, so that a retry is refused
/// as a conflict and still changes nothing.
std::uint64_t compute_request_hash(RequestId request_id, const StreamEvent& event) {
  AdminRequest request{.request_id = request_id};
  StreamEvent requested_event = event;
  if (is_transfer(event) || event.type == kAccountCreated) {
    requested_event.set_body(Transfer{.amount = event.get_body<Transfer>().amount});
  } else if (event.type == kMarketChanged) {
    const auto market = event.get_body<MarketState>();
    request.has_day_number = true;
    requested_event.set_body(MarketOpen{{.day_number = market.day_number, .phase = market.phase}});
  } else if (event.type == kAccountKilled) {
    requested_event.body = {};
  } else if (event.type == kBalanceSet) {
    requested_event.set_body(BalanceChange{.balance = event.get_body<BalanceChange>().balance});
  }
  if (event.type == kTradeBroken) {
    requested_event =
        make_event(kBreakOrdered, kNoAccount, event.get_body<TradeBreak>().get_match_number());
  }
  request.event = requested_event;
  const auto hashed_bytes = get_hashed_bytes(request);
  return XXH3_64bits(hashed_bytes.data(), hashed_bytes.size());
}

}  // namespace

void JournalTail::add_event(const StreamEvent& event) {
  const EventPosition position =
      classify_event(event, held_events_.empty() ? nullptr : &held_events_.back());
  if (position == EventPosition::kAlone || position == EventPosition::kFirst) {
    apply_held_events();
  }
  held_events_.push_back(event);
  if (position == EventPosition::kAlone || position == EventPosition::kLast ||
      (position == EventPosition::kAny && audited_requests_.contains(event.sequence))) {
    apply_held_events();
  }
}

void JournalTail::apply_held_events() {
  for (const StreamEvent& event : held_events_) {
    state_.publish_event(event);
  }
  if (!held_events_.empty()) {
    const StreamEvent& event = held_events_.back();
    if (is_requested(event)) {
      const bool is_credit_move = held_events_.front().type == kWithdrawal;
      record_request(is_credit_move ? held_events_.front() : event, event.sequence);
    } else if (event.type == kKillConfirmed || event.type == kMarketChanged) {
      record_completion(event);
    }
  }
  held_events_.clear();
}

// The audit record has a kill or the end of a day at the event that completes it.
void JournalTail::record_completion(const StreamEvent& completion) {
  const auto entry = incomplete_events_.extract(completion.account_id);
  if (entry && audited_requests_.contains(completion.sequence)) {
    std::erase(unidentified_sequences_, entry.mapped().sequence);
    record_request(entry.mapped(), completion.sequence);
  }
}

void JournalTail::record_request(const StreamEvent& event, Sequence sequence) {
  AuditedRequest key;
  if (is_transfer(event)) {
    const auto transfer = event.get_body<Transfer>();
    key = {transfer.request_id, transfer.request_id_high};
  } else if (const auto entry = audited_requests_.find(sequence);
             entry != audited_requests_.end()) {
    key = entry->second;
  } else {
    unidentified_sequences_.push_back(sequence);
    if (event.type == kAccountKilled || event.type == kMarketChanged) {
      incomplete_events_.insert_or_assign(event.account_id, event);
    }
    return;
  }
  CompletedRequest request{.request_id = key.id,
                           .request_hash = key.hash.value_or(compute_request_hash(key.id, event)),
                           .sequence = sequence,
                           .is_transfer = is_transfer(event),
                           .request_id_high = key.id_high};
  request.request_date = requests_.select_storage_date(request, get_date(read_clocks().wall));
  requests_.add_request(request, true);
}

}  // namespace kestrel
