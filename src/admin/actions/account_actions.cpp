#include "admin/api/call.h"
#include "admin/api/handlers.h"
#include "config/engine_set.h"
#include "stream/symbol_request.h"

namespace kestrel::admin {
namespace {

ApiResult<Json> submit_event(Call& call, const StreamEvent& event, KeptFields kept_fields = {}) {
  return call.submit_request({.kept_fields = kept_fields, .event = event},
                             fmt::format("account {}", event.account_id));
}

ApiResult<Json> submit_firm_event(Call& call, const StreamEvent& event, const FirmName& firm_name) {
  return call.submit_request(
      {.event = event}, fmt::format("account {}, firm {}", event.account_id, trim_text(firm_name)));
}

ApiResult<Json> submit_transfer(Call& call, EventType type,
                                std::optional<AccountId> recipient_id = {}) {
  if (!call.find_value<std::string>("request_id")) {
    return make_api_error(kInvalidArgument, "missing parameter \"request_id\"");
  }
  const auto amount = call.get_value<Money>("amount");
  if (amount == Money{}) {
    return make_api_error(kInvalidArgument, "amount: the value must be above 0");
  }
  if (recipient_id) {
    const CreditMove move{
        .transfer = {.amount = amount}, .recipient_id = *recipient_id, .has_recipient = true};
    return call.submit_request(
        {.event = make_event(type, call.get_account_id(), move)},
        fmt::format("account {} to account {}", call.get_account_id(), *recipient_id));
  }
  return submit_event(call, make_event(type, call.get_account_id(), Transfer{.amount = amount}));
}

/// The variants are the current instrument, none, and each that has had the symbol: another attempt
/// may have run before or after any addition or delisting. Under rule version 4, the first one
/// leaves the symbol to the sequencer, because a read would wait behind an import.
ApiResult<InstrumentId> select_instrument_variant(Call& call, const SymbolRequest& request) {
  std::vector<InstrumentId> variant_ids{kNoInstrument, kNoInstrument};
  if (call.has_selected_variant() ||
      call.get_cluster().get_rule_version() < RuleVersion::kRelease041) {
    KESTREL_RETURN_IF_ERROR(call.visit_reference_data([&](const ReferenceData& data) {
      variant_ids.front() = request.find_instrument_id(data);
      for (const Instrument& instrument : data.get_instruments()) {
        if (instrument.symbol == request.symbol) {
          variant_ids.push_back(instrument.id);
        }
      }
    }));
  }
  const std::size_t variant_index = call.select_variant(variant_ids.size());
  if (variant_index > 0) {
    call.restrict_to_repeat();
  }
  return variant_ids[variant_index];
}

/// `type` is kSymbolRestricted or kMassCancelOrdered.
ApiResult<Json> submit_symbol_event(Call& call, EventType type, bool is_restricted = false) {
  const SymbolRequest request{
      .symbol = call.get_value<Symbol>("symbol"), .type = type, .is_restricted = is_restricted};
  const auto instrument_id = select_instrument_variant(call, request);
  KESTREL_RETURN_IF_ERROR(instrument_id);
  const AccountId account_id = call.get_account_id();
  return call.submit_request(
      {.event = request.to_event(account_id, *instrument_id)},
      fmt::format("account {}, instrument {}", account_id, trim_text(request.symbol)));
}

}  // namespace

ApiResult<Json> create_account(Call& call) {
  const Transfer opening{.amount = call.find_value<Money>("balance").value_or(Money{})};
  if (const auto firm_name = call.find_value<FirmName>("firm")) {
    return submit_firm_event(call,
                             make_event(EventType::kAccountCreated, call.get_account_id(),
                                        AccountOpeningRequest{opening, *firm_name}),
                             *firm_name);
  }
  return submit_event(call, make_event(EventType::kAccountCreated, call.get_account_id(), opening));
}

ApiResult<Json> close_account(Call& call) {
  return submit_event(call,
                      {.account_id = call.get_account_id(), .type = EventType::kAccountClosed});
}

ApiResult<Json> deposit_amount(Call& call) { return submit_transfer(call, EventType::kDeposit); }

ApiResult<Json> withdraw_amount(Call& call) {
  return submit_transfer(call, EventType::kWithdrawal);
}

ApiResult<Json> move_credit(Call& call) {
  const auto recipient_id = call.get_value<AccountId>("to_account_id");
  if (recipient_id == call.get_account_id()) {
    return make_api_error(kInvalidArgument, "to_account_id: {} equals account_id", recipient_id);
  }
  return submit_transfer(call, EventType::kWithdrawal, recipient_id);
}

ApiResult<Json> set_balance(Call& call) {
  const AccountId account_id = call.get_account_id();
  const auto amount = call.get_value<Money>("amount");
  if (call.find_value<bool>("next_day").value_or(false)) {
    const AccountAmount next{.account_id = account_id, .amount = amount};
    return call.submit_request({.event = make_event(EventType::kNextBalanceSet, kNoAccount, next)},
                               fmt::format("account {}", account_id));
  }
  return submit_event(
      call, make_event(EventType::kBalanceSet, account_id, BalanceChange{.balance = amount}));
}

ApiResult<Json> set_mode(Call& call) {
  const auto mode = static_cast<ExposureMode>(call.get_value<ChoiceIndex>("mode"));
  return submit_event(call, make_event(EventType::kExposureModeSet, call.get_account_id(), mode));
}

ApiResult<Json> set_position_limit(Call& call) {
  const auto symbol = call.find_value<Symbol>("symbol");
  const PositionLimit limit{
      .symbol = symbol.value_or(Symbol{}),
      .account_id = call.get_account_id(),
      .max_long = call.find_value<std::uint32_t>("max_long").value_or(PositionLimit::kUnlimited),
      .max_short = call.find_value<std::uint32_t>("max_short").value_or(PositionLimit::kUnlimited)};
  if (limit.is_removal() != call.find_value<bool>("remove").value_or(false)) {
    return make_api_error(kInvalidArgument,
                          "expected either remove, or a max_long or max_short below {}",
                          PositionLimit::kUnlimited);
  }
  return call.submit_request(
      {.event = make_event(EventType::kPositionLimitSet, kNoAccount, limit)},
      fmt::format("account {}{}{}", limit.account_id, symbol ? ", instrument " : "",
                  symbol ? trim_text(*symbol) : ""));
}

ApiResult<Json> set_engines(Call& call) {
  const auto engines = parse_engine_set(call.get_value<std::string>("engines"));
  if (!engines) {
    return make_api_error(kInvalidArgument, "engines: {}", engines.error().message);
  }
  const EngineSetChange change{.account_id = call.get_account_id(), .next_engines = *engines};
  return call.submit_request(
      {.event = make_event(EventType::kEngineSetChanged, kNoAccount, change)},
      fmt::format("account {}, engines {}", change.account_id, format_engine_set(*engines)));
}

ApiResult<Json> set_firm(Call& call) {
  const auto firm_name = call.get_value<FirmName>("firm");
  return submit_firm_event(
      call, make_event(EventType::kFirmAssigned, call.get_account_id(), FirmAssignment{firm_name}),
      firm_name);
}

ApiResult<Json> set_limits(Call& call) {
  constexpr int kLimitCount = 5;
  AccountLimits limits;
  KeptFields kept;
  call.set_or_keep<Money>("max_order_notional", limits.max_order_notional, kept,
                          KeptFields::kMaxOrderNotional);
  call.set_or_keep<std::uint32_t>("max_order_quantity", limits.max_order_quantity, kept,
                                  KeptFields::kMaxOrderQuantity);
  call.set_or_keep<std::uint32_t>("max_open_orders", limits.max_open_orders, kept,
                                  KeptFields::kMaxOpenOrders);
  call.set_or_keep<std::uint32_t>("max_messages_per_second", limits.max_messages_per_second, kept,
                                  KeptFields::kMaxMessagesPerSecond);
  call.set_or_keep<ChoiceIndex>("self_trade_prevention", limits.self_trade_prevention, kept,
                                KeptFields::kSelfTradePrevention);
  if (std::popcount(kept.mask) == kLimitCount) {
    return make_api_error(kInvalidArgument, "expected at least one limit to change");
  }
  return submit_event(call, make_event(EventType::kLimitsChanged, call.get_account_id(), limits),
                      kept);
}

ApiResult<Json> restrict_symbol(Call& call) {
  return submit_symbol_event(call, EventType::kSymbolRestricted, true);
}

ApiResult<Json> unrestrict_symbol(Call& call) {
  return submit_symbol_event(call, EventType::kSymbolRestricted, false);
}

ApiResult<Json> kill_account(Call& call) {
  return submit_event(call,
                      {.account_id = call.get_account_id(), .type = EventType::kAccountKilled});
}

ApiResult<Json> reinstate_account(Call& call) {
  return submit_event(call,
                      {.account_id = call.get_account_id(), .type = EventType::kAccountReinstated});
}

ApiResult<Json> cancel_orders(Call& call) {
  if (call.find_value<Symbol>("symbol")) {
    return submit_symbol_event(call, EventType::kMassCancelOrdered);
  }
  return submit_event(
      call, make_event(EventType::kMassCancelOrdered, call.get_account_id(), MassCancelOrder{}));
}

}  // namespace kestrel::admin
