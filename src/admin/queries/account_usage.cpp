#include "admin/queries/account_usage.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>
#include <vector>

namespace kestrel::admin {

std::optional<MoneySum> AccountUsage::complete_exposure(Money exposure) const {
  return reserved ? add_excess(exposure, ledger->is_net() ? 0 : excess_filled) : std::nullopt;
}

std::optional<MoneySum> AccountUsage::compute_available() const {
  const std::optional<MoneySum> use = complete_exposure(get_use());
  return use ? std::optional{balance.units - *use} : std::nullopt;
}

void AccountUsage::copy_view(const GatewayView& view) {
  if (view.header.has_stream_gap) {
    return;
  }
  const AccountExposure& exposure = view.exposure;
  view_sequence = view.header.sequence;
  balance = exposure.balance;
  filled = exposure.filled;
  reserved = exposure.reserved;
  open_order_count = exposure.open_order_count;
  buy_exposure = exposure.buy_exposure;
  sell_exposure = exposure.sell_exposure;
}

void AccountUsage::revert_to_ledger() {
  const bool exceeds_earlier_balance = balance != ledger->balance && get_use() > ledger->balance;
  if (!reserved || exceeds_earlier_balance || filled < ledger->filled) {
    reserved.reset();
    open_order_count.reset();
  } else {
    *reserved += filled - ledger->filled;
  }
  balance = ledger->balance;
  filled = ledger->filled;
  view_sequence = {};
}

namespace {

EngineSums fetch_totals(Call& call, std::span<const AccountId> ids) {
  // A node that has not restarted since an engine was added cannot ask it.
  const std::size_t engine_count = call.get_cluster().get_initial_deployment().cluster.engine_count;
  bool has_all_engines = false;
  const auto sequence = call.visit_reference_data([&](const ReferenceData& data) {
    has_all_engines = data.get_market_state().engine_count <= engine_count;
  });
  return sequence && has_all_engines ? call.get_reader().fetch_engine_totals(ids, engine_count)
                                     : EngineSums{};
}

// As at a gateway, a trade that the ledger lacks still counts as reserved.
void add_total(AccountUsage& account, const AccountLedger& ledger, const EngineTotals& total) {
  account.reserved = total.net_reserved - ledger.consumed;
  account.open_order_count = total.open_order_count;
  account.buy_exposure = account.sell_exposure = ledger.filled + *account.reserved;
  if (ledger.is_net()) {
    account.buy_exposure = total.buy_counter - ledger.carried_position;
    account.sell_exposure = total.sell_counter - MoneyCounter{-ledger.carried_position.units};
  }
}

/// `total` lacks some engines. The executions cancel out in the sum of both counters, which leaves
/// the open orders. A net account's position is unknown, but its higher side has half of them.
Money compute_min_use(const AccountLedger& ledger, const EngineTotals& total) {
  const Money open_amount = total.buy_counter - MoneyCounter{-total.sell_counter.units};
  return ledger.is_net() ? Money{open_amount.units / 2}
                         : add_saturating(ledger.filled, open_amount);
}

bool is_within_balance(const AccountUsage& account) {
  return *account.reserved >= Money{} && account.get_use() <= account.balance;
}

/// The engines' totals are newer than the ledger, so they can include orders that only a later
/// deposit, day or trade made possible. Reads both again until they belong together.
void confirm_total(Call& call, AccountUsage& account) {
  constexpr int kMaxReadCount = 3;
  AccountLedger ledger = *account.ledger;
  const AccountId account_id = ledger.account_id;
  for (int count = 0; count < kMaxReadCount; ++count) {
    const auto later = call.begin_read().and_then(
        [&](Sequence sequence) { return call.get_reader().fetch_ledger(account_id, sequence); });
    account.has_later_mode = later && later->ledger.is_net() != ledger.is_net();
    if (!later || account.has_later_mode) {
      break;
    }
    if (later->ledger.last_sequence == ledger.last_sequence ||
        (later->ledger.balance == ledger.balance && later->ledger.filled >= ledger.filled &&
         is_within_balance(account))) {
      return;
    }
    const EngineSums sums = fetch_totals(call, {&account_id, 1});
    if (!sums.is_complete) {
      break;
    }
    ledger = later->ledger;
    account.balance = ledger.balance;
    account.filled = ledger.filled;
    account.view_sequence = later->sequence;
    add_total(account, ledger, sums.totals.at(account_id));
  }
  account.reserved.reset();
  account.open_order_count.reset();
}

}  // namespace

ApiResult<LedgerCopy> fetch_firm_ledgers(Call& call) {
  const auto firm_id = call.resolve_firm();
  KESTREL_RETURN_IF_ERROR(firm_id);
  auto copy = fetch_all_ledgers(call);
  if (copy && *firm_id != kAllFirms) {
    std::erase_if(copy->ledgers,
                  [&](const AccountLedger& ledger) { return ledger.firm_id != *firm_id; });
  }
  return copy;
}

ApiResult<LedgerCopy> fetch_open_ledgers(Call& call) {
  return fetch_firm_ledgers(call).map([](LedgerCopy copy) {
    std::erase_if(copy.ledgers, [](const AccountLedger& ledger) { return ledger.is_closed; });
    return copy;
  });
}

ApiResult<LedgerCopy> fetch_all_ledgers(Call& call) {
  return call.begin_read().and_then(
      [&](Sequence sequence) { return call.get_reader().fetch_all_ledgers(sequence); });
}

GatewayLag fetch_gateway_lag(Call& call, std::span<const GatewayId> gateway_ids) {
  return call.get_cluster().get_rule_version() >= RuleVersion::kRelease041
             ? call.get_reader().fetch_gateway_lag(gateway_ids)
             : GatewayLag{};
}

bool is_view_current(Call& call, const GatewayView& view, const GatewayLag& lag) {
  if (std::ranges::count(lag.lagging_gateways, view.gateway_id) != 0) {
    return false;
  }
  // A missing response can only close an order, so it cannot change a view that has none.
  bool is_current = view.exposure.open_order_count == 0 && view.exposure.reserved == Money{};
  const auto check_engines = [&](const ReferenceData& data) {
    const EngineMask engines =
        data.get_risk_settings().get_engine_set(view.exposure.account_id).engines &
        select_first_engines(data.get_market_state().engine_count);
    is_current = (engines & ~lag.checked_engines) == 0;
  };
  if (!is_current) {
    std::ignore = call.get_cluster().visit_reference_data(call.get_reader(), view.header.sequence,
                                                          check_engines);
  }
  return is_current;
}

void add_reserved_amounts(Call& call, Sequence min_sequence, std::span<AccountUsage> accounts) {
  std::map<GatewayId, AccountIds> account_ids;
  boost::unordered_flat_map<AccountId, AccountUsage*> rows_by_id;
  for (AccountUsage& row : accounts) {
    if (row.ledger->owner != kNoGateway) {
      account_ids[row.ledger->owner].push_back(row.ledger->account_id);
      rows_by_id.emplace(row.ledger->account_id, &row);
    }
  }
  const auto owner_ids = std::views::keys(account_ids);
  const GatewayLag lag =
      fetch_gateway_lag(call, std::vector<GatewayId>(owner_ids.begin(), owner_ids.end()));
  for (const GatewayId gateway_id : lag.lagging_gateways) {
    account_ids.erase(gateway_id);
  }
  for (const GatewayView& view : call.get_reader().fetch_views(account_ids, min_sequence).views) {
    AccountUsage& row = *rows_by_id.at(view.exposure.account_id);
    if (is_view_current(call, view, lag)) {
      row.copy_view(view);
    } else {
      row.unconfirmed_use = std::max(view.exposure.buy_exposure, view.exposure.sell_exposure);
    }
  }
  add_engine_totals(call, accounts);
}

void add_engine_totals(Call& call, std::span<AccountUsage> accounts) {
  const std::uint8_t generation = call.get_cluster().get_genesis().generation;
  const Epoch initial_epoch = make_ledger({}, generation).epoch;
  std::vector<AccountId> account_ids;
  for (AccountUsage& account : accounts) {
    // No gateway has owned it, so only the break of an earlier generation's trade can have changed
    // its counters, which only a net account's exposure includes.
    if (account.ledger->epoch == initial_epoch && (generation == 0 || !account.ledger->is_net())) {
      add_total(account, *account.ledger, {});
    } else if (!account.reserved) {
      account_ids.push_back(account.ledger->account_id);
    }
  }
  const EngineSums sums = fetch_totals(call, account_ids);
  for (AccountUsage& account : accounts) {
    const auto entry = sums.totals.find(account.ledger->account_id);
    if (account.reserved || entry == sums.totals.end()) {
      continue;
    }
    if (!sums.is_complete) {
      account.unconfirmed_use =
          account.unconfirmed_use.value_or(compute_min_use(*account.ledger, entry->second));
    } else {
      add_total(account, *account.ledger, entry->second);
      // A list can have a million rows, so it confirms only those that are impossible.
      if (accounts.size() == 1 || !is_within_balance(account)) {
        confirm_total(call, account);
      }
    }
  }
}

}  // namespace kestrel::admin
