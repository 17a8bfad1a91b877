#include "wire/sequencer_messages.h"

namespace kestrel {

std::array<StreamEvent, 2> BreakReport::make_events() const {
  const auto make_party_event = [&](BreakOrder::Party party, Side side, Liquidity liquidity) {
    TradeBreak body{.break_number = break_number,
                    .time = time,
                    .order_id = party.order_id,
                    .quantity = order.quantity,
                    .price = order.price,
                    .instrument_id = order.instrument_id,
                    .side = side,
                    .liquidity = liquidity};
    body.set_match_number(order.match_number);
    return make_event(EventType::kTradeBroken, party.account_id, body);
  };
  const StreamEvent buy = make_party_event(order.buyer, Side::kBuy, order.buy_liquidity);
  const StreamEvent sell =
      make_party_event(order.seller, order.sell_side, get_opposite_liquidity(order.buy_liquidity));
  return is_maker_report(order.buy_liquidity) ? std::array{buy, sell} : std::array{sell, buy};
}

const char* describe_status(RequestStatus status) {
  switch (status) {
    case RequestStatus::kOk:
      return "ok";
    case RequestStatus::kUnknownAccount:
      return "the account does not exist";
    case RequestStatus::kAccountExists:
      return "the account already exists";
    case RequestStatus::kAccountKilled:
      return "the account's kill switch is set";
    case RequestStatus::kStaleEpoch:
      return "the account has a later epoch";
    case RequestStatus::kInsufficientBalance:
      return "the amount exceeds the account's available balance";
    case RequestStatus::kBalanceTooLarge:
      return "the balance would exceed the maximum";
    case RequestStatus::kUnknownInstrument:
      return "the instrument does not exist";
    case RequestStatus::kInstrumentExists:
      return "the instrument already exists";
    case RequestStatus::kUnknownLogin:
      return "the login does not exist";
    case RequestStatus::kInvalidArgument:
      return "a value is out of range";
    case RequestStatus::kCapacityExceeded:
      return "a capacity limit was reached";
    case RequestStatus::kWrongMarketPhase:
      return "the market is in the wrong phase";
    case RequestStatus::kRepeatedDayStart:
      return "a day was started within the last 12 hours, so the market stays closed; "
             "to open it and grant the balances again, run `kestrel day start --day-number N`, "
             "where N is the day_number of `kestrel day show` plus 1";
    case RequestStatus::kRequestIdConflict:
      return "the request id was already used for a different request";
    case RequestStatus::kRequestIdExpired:
      return "the request id has expired; check the audit record before you use a new id";
    case RequestStatus::kRequestTableFull:
      return "the table of request ids is full; a generated id has a table of its own, from which "
             "ids expire";
    case RequestStatus::kSequencesExhausted:
      return "this generation has used its sequence numbers; run `kestrel cluster new-generation`";
    case RequestStatus::kUnconfirmed:
      return "the request is committed, but not every engine has applied it";
    case RequestStatus::kUnavailable:
      return "the account is unavailable; retry with the same request id";
    case RequestStatus::kLoginExists:
      return "the login already exists";
    case RequestStatus::kAccountAlreadyBound:
      return "the login already has the account";
    case RequestStatus::kConflict:
      return "another login has taken the account meanwhile";
    case RequestStatus::kNotInCall:
      return "no call is in progress";
    case RequestStatus::kTradingHalted:
      return "an auction cannot execute during a halt";
    case RequestStatus::kSuperseded:
      return "a later action may have changed the same setting, so this one was not applied";
    case RequestStatus::kGenerationTooOld:
      return "net mode needs a generation that release 0.2.0 or later has started; run `kestrel "
             "cluster new-generation` between two days";
    case RequestStatus::kUnknownFirm:
      return "the firm does not exist";
    case RequestStatus::kFirmExists:
      return "the firm already exists";
    case RequestStatus::kFirmLimitExceeded:
      return "the credit of the firm's accounts would exceed its limit";
    case RequestStatus::kFirmMismatch:
      return "the accounts belong to different firms";
    case RequestStatus::kFirmBlocked:
      return "an account cannot join or leave a firm that is suspended or killed";
    case RequestStatus::kUnknownMatch:
      return "the current trading day has no such match";
    case RequestStatus::kAlreadyBroken:
      return "the match is broken already";
    case RequestStatus::kDefaultFirmLimit:
      return "the default firm cannot have a limit; move its accounts to a named firm";
    case RequestStatus::kAccountClosed:
      return "the account is closed";
    case RequestStatus::kAccountNotKilled:
      return "the account has no confirmed kill; run `account kill` first";
    case RequestStatus::kLoginEnabled:
      return "the login is enabled; end its sessions first with `login update --enabled false`";
    case RequestStatus::kLoginDeleted:
      return "the username is that of a deleted login, and cannot be used again";
    case RequestStatus::kAccountNotBound:
      return "the login does not have the account";
    case RequestStatus::kOnlyAccountOfLogin:
      return "it is the login's only account; run `login delete` instead";
    case RequestStatus::kUnknownEngine:
      return "the market has no such engine; an added engine joins at the next start of a day";
    case RequestStatus::kIndexesWouldChange:
      return "each later account's UserRefIdx would decrease by 1; pass --renumber to accept that";
    case RequestStatus::kUnknownOperator:
      return "the operator does not exist";
    case RequestStatus::kOperatorExists:
      return "the operator already exists";
    case RequestStatus::kOperatorRevoked:
      return "the token is revoked";
    case RequestStatus::kVenueOnly:
      return "a firm's operator cannot request this action";
    case RequestStatus::kFirmLimitRaised:
      return "a firm's operator cannot raise or disable the firm's limit";
    case RequestStatus::kBlockedByVenue:
      return "a firm's operator cannot end a kill or suspension that the venue imposed";
  }
  return "unknown status";
}

}  // namespace kestrel
