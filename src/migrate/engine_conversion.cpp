#include "migrate/engine_conversion.h"

#include <vector>

#include "core/checkpoint_section.h"
#include "engine/market_table.h"
#include "engine/order_store.h"
#include "engine/stamp_table.h"
#include "migrate/v1/account_table.h"
#include "migrate/v1/order_store.h"

namespace kestrel {
namespace {

struct V1Instrument {
  Price tick_size{};
  Flag is_halted = false;
  std::array<std::uint8_t, 3> padding{};
};

MarketTable convert_market(Bytes& checkpoint) {
  std::vector<V1Instrument> instruments;
  MarketPhase phase{};
  load_fields(checkpoint, instruments, phase);
  MarketTable market{{.day_number = 0, .phase = phase}};
  for (std::uint16_t index = 0; const V1Instrument& instrument : instruments) {
    market.set_instrument(InstrumentId{index++},
                          {instrument.tick_size, Price{}, kMaxPrice, instrument.is_halted});
  }
  return market;
}

EngineAccountTable convert_accounts(std::span<const v1::EngineAccount> old_accounts,
                                    std::span<const Order> orders) {
  EngineAccountTable accounts{{}};
  for (const v1::EngineAccount& old_account : old_accounts) {
    const AccountIndex index = accounts.add_account(old_account.account_id);
    accounts.set_fence(index, old_account.epoch, old_account.owner,
                       old_account.cancel_on_disconnect);
    EngineAccount& account = accounts[index];
    account.highest_order_id = old_account.highest_order_id;
    account.net_reserved = old_account.net_reserved;
    account.execution_count = old_account.execution_count;
    account.last_match_number = old_account.last_match_number;
  }
  for (const Order& order : orders) {
    if (order.open_quantity > 0) {
      accounts[order.account_index].side_counters[is_buy(order.side)] +=
          compute_notional(order.price, order.open_quantity);
    }
  }
  return accounts;
}

}  // namespace

ByteBuffer convert_v1_engine_checkpoint(Bytes& checkpoint) {
  static_assert(sizeof(Order) == sizeof(v1::Order), "orders are copied without conversion");
  const MarketTable market = convert_market(checkpoint);
  std::uint64_t last_order_reference = 0;
  std::uint64_t last_match_number = 0;
  std::vector<v1::EngineAccount> old_accounts;
  std::vector<Order> orders;
  OrderIndex first_free_index = kNoOrder;
  load_fields(checkpoint, last_order_reference, last_match_number, old_accounts, orders,
              first_free_index);
  const EngineAccountTable accounts = convert_accounts(old_accounts, orders);

  CheckpointWriter writer;
  save_section(writer, SectionTag::kMarket, market);
  save_section(writer, SectionTag::kStamps, StampTable{});
  save_section(writer, SectionTag::kEngineCounters, last_order_reference, last_match_number);
  save_section(writer, SectionTag::kEngineAccounts, accounts);
  save_section(writer, SectionTag::kOrders, orders, first_free_index);
  return writer.take_bytes();
}

}  // namespace kestrel
