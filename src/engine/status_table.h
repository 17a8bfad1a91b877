#pragma once

#include <vector>

#include "channel/channel_table.h"
#include "engine/feed_writer.h"
#include "engine/last_trades.h"
#include "engine/market_table.h"
#include "wire/trading_rule_table.h"

namespace kestrel {

/// Each instrument's trading status and price controls. It announces each change of a status, to
/// the sequencer and on the feed. It has no state until one of them is used.
class StatusTable {
 public:
  /// The volatility band follows the last trade at this interval.
  static constexpr Duration kAnchorLifetime = std::chrono::minutes{5};

  StatusTable(const NodeContext& context, MarketTable& market, const LastTrades& last_trades,
              FeedWriter& feed, ChannelTable& channels);

  void set_rule_version(RuleVersion version) { rule_version_ = version; }

  /// Returns the instruments of this engine that `scope` selects.
  [[nodiscard]] std::vector<InstrumentId> list_instruments(const TradingScope& scope = {}) const;

  [[nodiscard]] InstrumentStatus get_status(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < entries_.size() ? entries_[index].status : InstrumentStatus{instrument_id};
  }
  [[nodiscard]] bool has_halt(InstrumentId instrument_id) const {
    return is_market_halted_ || market_.get_rules(instrument_id).is_halted;
  }
  /// Sets `is_halted` itself, to has_halt. A halt lets an executing auction finish first.
  void set_status(InstrumentStatus status);
  /// Applies a change of either halt, or of the rules.
  void refresh_status(InstrumentId instrument_id) { set_status(get_status(instrument_id)); }
  /// Unlike set_status, it tells the sequencer nothing. For the state of an earlier generation.
  void restore_status(const InstrumentStatus& status);
  void remove_instrument(InstrumentId instrument_id);
  void publish_feed_state(InstrumentId instrument_id);

  // A refresh_status of each affected instrument must follow these two.
  void set_market_halted(bool is_halted) { is_market_halted_ = is_halted; }
  void change_rules(const TradingRulesChange& change) { rules_.apply_change(change); }

  [[nodiscard]] TradingRules get_rules(InstrumentId instrument_id) const {
    const std::size_t index = to_underlying(instrument_id);
    return index < entries_.size() ? entries_[index].rules : kDefaultTradingRules;
  }

  /// Checks what depends on the status, for a request that has passed MarketTable::check_price.
  [[nodiscard]] std::optional<RejectReason> check_order(InstrumentId instrument_id, Price price,
                                                        ExecutionPolicy policy) const;
  /// Returns whether an accepted order waits for an auction instead of matching.
  [[nodiscard]] bool must_wait(InstrumentId instrument_id, ExecutionPolicy policy) const {
    return policy.get_cross() != CrossType::kNone ||
           get_status(instrument_id).phase == TradingPhase::kCall;
  }

  [[nodiscard]] bool has_traded_today(InstrumentId instrument_id) const {
    return last_trades_.get_trade(instrument_id).day_number == market_.get_day_number();
  }
  /// Returns the price of the last trade if that is within the band, or else the band's middle.
  [[nodiscard]] Price get_reference_price(InstrumentId instrument_id) const;
  /// Returns the prices at which continuous trading may match at `time`, and renews its anchor.
  [[nodiscard]] PriceRange update_volatility_band(InstrumentId instrument_id, WallTime time);
  /// Makes the next update_volatility_band renew the anchor.
  void clear_anchor(InstrumentId instrument_id) {
    if (to_underlying(instrument_id) < entries_.size()) {
      entries_[to_underlying(instrument_id)].anchor_price = {};
    }
  }
  /// Returns the middle of the volatility band, which update_volatility_band has set.
  [[nodiscard]] Price get_anchor_price(InstrumentId instrument_id) const {
    return entries_.at(to_underlying(instrument_id)).anchor_price;
  }

  [[nodiscard]] bool is_empty() const {
    return entries_.empty() && rules_.is_empty() && !is_market_halted_;
  }
  void clear();
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct Entry {
    InstrumentStatus status;
    WallTime anchor_time;
    Price anchor_price{};  // 0 until the first order that could match.
    TradingRules rules = kDefaultTradingRules;
  };

  /// Returns whether the status has changed.
  bool store_status(InstrumentStatus status);

  const Genesis& genesis_;
  EngineId engine_id_;
  MarketTable& market_;
  const LastTrades& last_trades_;
  FeedWriter& feed_;
  ChannelTable& channels_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
  std::vector<Entry> entries_;  // Indexed by InstrumentId.
  TradingRuleTable rules_;
  Flag is_market_halted_ = false;
};

}  // namespace kestrel
