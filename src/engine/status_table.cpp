#include "engine/status_table.h"

#include <algorithm>
#include <numeric>

#include "wire/sequencer_messages.h"

namespace kestrel {

StatusTable::StatusTable(const NodeContext& context, MarketTable& market,
                         const LastTrades& last_trades, FeedWriter& feed, ChannelTable& channels)
    : genesis_{context.genesis},
      engine_id_{static_cast<EngineId>(context.node_id.index)},
      market_{market},
      last_trades_{last_trades},
      feed_{feed},
      channels_{channels} {}

// The MarketTable has every instrument of the genesis, and only this engine's later ones.
std::vector<InstrumentId> StatusTable::list_instruments(const TradingScope& scope) const {
  const std::size_t count = market_.get_instruments().size();
  const std::size_t begin = scope.is_market() ? 0 : to_underlying(scope.instrument_id);
  std::vector<InstrumentId> instrument_ids;
  for (std::size_t index = begin; index < (scope.is_market() ? count : std::min(begin + 1, count));
       ++index) {
    const bool is_foreign =
        index < genesis_.instruments.size() && genesis_.instruments[index].engine_id != engine_id_;
    const InstrumentRules& rules = market_.get_instruments()[index];
    if ((!is_foreign || rules.is_moved_here) && rules.tick_size != Price{}) {
      instrument_ids.push_back(static_cast<InstrumentId>(index));
    }
  }
  return instrument_ids;
}

void StatusTable::set_status(InstrumentStatus status) {
  if (store_status(status)) {
    channels_.send_message(make_sequencer_node(),
                           StatusReport{.status = get_status(status.instrument_id)});
  }
  publish_feed_state(status.instrument_id);
}

void StatusTable::restore_status(const InstrumentStatus& status) { store_status(status); }

void StatusTable::remove_instrument(InstrumentId instrument_id) {
  if (to_underlying(instrument_id) < entries_.size()) {
    entries_[to_underlying(instrument_id)] = {.status = {instrument_id}};
  }
}

bool StatusTable::store_status(InstrumentStatus status) {
  const InstrumentId instrument_id = status.instrument_id;
  status.is_halted = has_halt(instrument_id) && status.phase != TradingPhase::kCrossing;
  const TradingRules rules = rules_.get_rules(instrument_id);
  const bool is_changed = status != get_status(instrument_id);
  if (is_changed || rules != get_rules(instrument_id)) {
    while (entries_.size() <= to_underlying(instrument_id)) {
      entries_.push_back({.status = {static_cast<InstrumentId>(entries_.size())}});
    }
    Entry& entry = entries_[to_underlying(instrument_id)];
    if (is_changed || rules.volatility_bps == 0 || rule_version_ < RuleVersion::kRelease041) {
      entry = {.status = status};  // It renews the anchor.
    }
    entry.rules = rules;
  }
  market_.set_conditional(instrument_id, status.is_halted || rules.volatility_bps != 0 ||
                                             status.phase != TradingPhase::kContinuous);
  return is_changed;
}

void StatusTable::publish_feed_state(InstrumentId instrument_id) {
  using enum itch::TradingState;
  const InstrumentStatus status = get_status(instrument_id);
  if (has_halt(instrument_id) && status.phase != TradingPhase::kCrossing) {
    feed_.set_trading_state(instrument_id, kHalted);
  } else if (status.phase == TradingPhase::kClosed) {
    feed_.set_trading_state(instrument_id, kHalted, *pad_text<itch::Reason>("CLSD"));
  } else if (status.is_volatility_call) {
    feed_.set_trading_state(instrument_id, kPaused, *pad_text<itch::Reason>("LUDP"));
  } else {
    feed_.set_trading_state(instrument_id,
                            status.phase == TradingPhase::kContinuous ? kTrading : kQuotesOnly);
  }
}

std::optional<RejectReason> StatusTable::check_order(InstrumentId instrument_id, Price price,
                                                     ExecutionPolicy policy) const {
  const InstrumentStatus status = get_status(instrument_id);
  if (is_market_halted_) {
    return RejectReason::kHalted;
  }
  if (status.phase == TradingPhase::kClosed) {
    return RejectReason::kMarketClosed;
  }
  if (status.phase == TradingPhase::kCrossing) {
    return RejectReason::kCrossInProgress;
  }
  const CrossType cross = policy.get_cross();
  if (cross != CrossType::kNone && cross != CrossType::kClosing && cross != status.cross) {
    return RejectReason::kInvalidCross;
  }
  if (status.phase == TradingPhase::kCall && cross == CrossType::kNone &&
      policy.get_time_in_force() != TimeInForce::kDay) {
    return RejectReason::kCallInProgress;
  }
  // P1: the auction can execute a market order at any price of the band.
  const InstrumentRules& rules = market_.get_rules(instrument_id);
  if (policy.is_market() && must_wait(instrument_id, policy) &&
      price < rules.get_band().round_inward(rules.tick_size).upper) {
    return RejectReason::kStaleControl;
  }
  return std::nullopt;
}

Price StatusTable::get_reference_price(InstrumentId instrument_id) const {
  const InstrumentRules& rules = market_.get_rules(instrument_id);
  const std::uint32_t tick = to_underlying(rules.tick_size);  // It may be newer than the trade.
  const Price price{to_underlying(last_trades_.get_trade(instrument_id).price) / tick * tick};
  if (price != Price{} && rules.get_band().contains(price)) {
    return price;
  }
  const PriceRange band = rules.get_band().round_inward(rules.tick_size);
  return Price{std::midpoint(to_underlying(band.lower), to_underlying(band.upper)) / tick * tick};
}

PriceRange StatusTable::update_volatility_band(InstrumentId instrument_id, WallTime time) {
  const std::uint16_t basis_points = get_rules(instrument_id).volatility_bps;
  if (basis_points == 0) {
    return {Price{}, kMaxPrice};
  }
  Entry& entry = entries_[to_underlying(instrument_id)];
  if (entry.anchor_price == Price{} || time >= entry.anchor_time + kAnchorLifetime ||
      !market_.get_rules(instrument_id).get_band().contains(entry.anchor_price)) {
    entry.anchor_price = get_reference_price(instrument_id);
    entry.anchor_time = time;
  }
  return PriceRange::around(entry.anchor_price, basis_points);
}

void StatusTable::clear() {
  entries_.clear();
  rules_ = {};
  is_market_halted_ = false;
}

void StatusTable::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, entries_, rules_, is_market_halted_);
}

void StatusTable::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, entries_, rules_, is_market_halted_);
}

}  // namespace kestrel
