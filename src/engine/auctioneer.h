#pragma once

#include <map>
#include <set>

#include "engine/book_jobs.h"
#include "engine/status_table.h"
#include "wire/phased_listing.h"

namespace kestrel {

/// Returns by how much a timed call outlasts `duration`: up to a tenth. Clients do not see the
/// nanoseconds of `log_time`, so they cannot place an order at the last moment.
[[nodiscard]] Duration compute_call_extension(Duration duration, LogTime log_time);

/// Takes instruments from a call through its auction to the next phase, and publishes imbalances.
///
/// A log entry does a bounded amount of this work. The leader logs a timer entry whenever more is
/// due, so every replica does the same work at the same position.
///
/// A cross reads and frees orders without settling their jobs. So before it starts one, this class
/// finishes the BookJobs of all accounts and of its instrument, whichever command has led there.
class Auctioneer {
 public:
  /// A unit is one order, one match, or kLevelsPerUnit prices. The value decides replicated
  /// outcomes, so it belongs to the rule version.
  static constexpr int kUnitsPerEntry = 512;

  Auctioneer(const NodeContext& context, const MarketTable& market, StatusTable& statuses,
             AuctionBook& book, CrossExecutor& crosses, BookJobs& jobs, FeedWriter& feed,
             ChannelTable& channels, StepQueue& steps, const EntryTime& time);

  void set_rule_version(RuleVersion version) { rule_version_ = version; }
  /// For tests. Every replica of the log needs the same value.
  void set_units_per_entry(int unit_count) { units_per_entry_ = unit_count; }

  /// Starts a call, or changes the one in progress. With a `duration` of 0, it lasts until
  /// end_call. The instrument is not crossing.
  void start_call(InstrumentId instrument_id, CrossType cross, Duration duration);
  /// Puts a new instrument into the market's phase.
  void apply_listing_phase(const PhasedListing& listing);
  /// `band` is the volatility band that a match would have left.
  void start_volatility_call(InstrumentId instrument_id, PriceRange band);
  void on_band_changed(InstrumentId instrument_id);
  /// Does nothing unless the instrument is in a call, on an open day and without a halt.
  void end_call(InstrumentId instrument_id);
  /// Applies a change of a halt or of the trading day. A halt suspends a call, whose duration then
  /// starts again.
  void refresh_instrument(InstrumentId instrument_id);
  /// Closes the instruments in a call. No order rests.
  void close_day();
  /// Ends its call, if it has one, without an auction. No order rests.
  void close_instrument(InstrumentId instrument_id);
  void start_day();

  /// Returns whether an account has a job, and a cross is due.
  [[nodiscard]] bool must_finish_jobs();
  /// Returns whether a halt waits for the instrument's auction to finish. kNoInstrument selects
  /// all.
  [[nodiscard]] bool has_halted_cross(InstrumentId instrument_id = kNoInstrument) const {
    return instrument_id == kNoInstrument ? !halted_crosses_.empty()
                                          : halted_crosses_.contains(instrument_id);
  }
  /// Adds a step for one entry's share of the work that is due.
  void run_due_work();
  /// Adds steps that complete the auctions of `scope`, whatever their size.
  void finish_crosses(const TradingScope& scope);

  [[nodiscard]] bool is_empty() const { return calls_.empty(); }
  void clear();
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  /// Of an instrument in the phase kCall or kCrossing.
  struct Call {
    Duration duration{};
    WallTime end_time = WallTime::max();
    WallTime imbalance_time;              // Of the next message.
    WallTime due_time = WallTime::max();  // Of its next work.
    std::uint64_t quantity = 0;           // These two are set when the auction is priced.
    Price price{};
    std::uint32_t padding = 0;
  };

  [[nodiscard]] PriceRange get_valid_prices(InstrumentId instrument_id) const;
  /// In ITCH, `prices` are those at which the instrument can reopen.
  void write_collar(InstrumentId instrument_id, Price reference_price, PriceRange prices);
  void begin_call(InstrumentStatus status, Duration duration);
  [[nodiscard]] bool is_running(InstrumentId instrument_id) const;
  [[nodiscard]] bool is_crossing(InstrumentId instrument_id) const {
    return statuses_.get_status(instrument_id).phase == TradingPhase::kCrossing;
  }
  void set_due_time(InstrumentId instrument_id, WallTime time);
  void schedule_call(InstrumentId instrument_id);
  void update_timer();
  void update_halted_cross(InstrumentId instrument_id);
  void finish_jobs_before_cross();
  /// Does the instrument's next work, or adds steps for it, and counts its units.
  void advance_call(InstrumentId instrument_id);
  /// Adds a step that ends with `on_plan`.
  void plan_cross(InstrumentId instrument_id, std::span<const BookLane> lanes,
                  std::function<void(const CrossPlan&)> on_plan);
  void publish_imbalance(InstrumentId instrument_id);
  void write_imbalance(InstrumentId instrument_id, const CrossPlan& near_plan,
                       const CrossPlan& far_plan);
  void start_cross(InstrumentId instrument_id);
  void complete_cross(InstrumentId instrument_id);

  const MarketTable& market_;
  StatusTable& statuses_;
  AuctionBook& book_;
  CrossExecutor& crosses_;
  BookJobs& jobs_;
  FeedWriter& feed_;
  ChannelTable& channels_;
  StepQueue& steps_;
  const EntryTime& time_;  // Of the log entry that is being applied.
  Metric& auction_count_;
  Metric& volatility_call_count_;
  RuleVersion rule_version_ = kCurrentRuleVersion;
  int units_per_entry_ = kUnitsPerEntry;
  std::int64_t unit_count_ = 0;  // Since the start of the newest run_due_work.

  std::map<InstrumentId, Call> calls_;
  WallTime timer_time_ = WallTime::max();
  std::set<std::pair<WallTime, InstrumentId>> schedule_;  // Derived: each call's `due_time`.
  std::set<InstrumentId> halted_crosses_;  // Derived: those in the phase kCrossing with a halt.
  WallTime min_cross_time_;                // Derived: no cross is due before it.
};

}  // namespace kestrel
