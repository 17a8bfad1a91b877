#include "engine/auctioneer.h"

#include <xxhash.h>

#include <algorithm>
#include <cstdlib>

#include "wire/ouch_messages.h"

namespace kestrel {
namespace {

constexpr int kLevelsPerUnit = 8;
constexpr int kUnitsPerStep = 4;
constexpr int kLevelsPerStep = 64;
constexpr Duration kImbalanceInterval = 1s;
constexpr Duration kCongestionRetryInterval = 10ms;

char get_imbalance_direction(const CrossPlan& plan) {
  if (plan.quantity == 0) {
    return 'O';
  }
  if (plan.imbalance == 0) {
    return 'N';
  }
  return plan.imbalance > 0 ? 'B' : 'S';
}

std::uint32_t get_indicative_price(const CrossPlan& plan) {
  return plan.quantity > 0 ? to_underlying(plan.price) : 0;
}

}  // namespace

Duration compute_call_extension(Duration duration, LogTime log_time) {
  const std::int64_t seed = log_time.time_since_epoch().count();
  return Duration{XXH3_64bits(&seed, sizeof(seed)) % (duration.count() / 10 + 1)};
}

Auctioneer::Auctioneer(const NodeContext& context, const MarketTable& market, StatusTable& statuses,
                       AuctionBook& book, CrossExecutor& crosses, BookJobs& jobs, FeedWriter& feed,
                       ChannelTable& channels, StepQueue& steps, const EntryTime& time)
    : market_{market},
      statuses_{statuses},
      book_{book},
      crosses_{crosses},
      jobs_{jobs},
      feed_{feed},
      channels_{channels},
      steps_{steps},
      time_{time},
      auction_count_{context.metrics.add_counter("engine_auctions_total", "Auctions completed")},
      volatility_call_count_{context.metrics.add_counter(
          "engine_volatility_calls_total", "Calls that a volatility band has started")} {}

void Auctioneer::start_call(InstrumentId instrument_id, CrossType cross, Duration duration) {
  InstrumentStatus status = statuses_.get_status(instrument_id);
  if (cross != CrossType::kNone) {
    status.cross = cross;
  } else if (status.phase != TradingPhase::kCall) {
    status.cross = market_.is_open() && statuses_.has_traded_today(instrument_id)
                       ? CrossType::kReopening
                       : CrossType::kOpening;
  }
  status.is_volatility_call = false;
  begin_call(status, duration);
}

void Auctioneer::apply_listing_phase(const PhasedListing& listing) {
  if (listing.phase == TradingPhase::kClosed) {
    close_instrument(listing.id);
  } else if (listing.phase == TradingPhase::kCall) {
    start_call(listing.id, listing.cross, listing.duration_ms * 1ms);
    if (Call& call = calls_.at(listing.id); call.end_time != WallTime::max()) {
      call.end_time -= listing.get_elapsed_time();
      min_cross_time_ = std::min(min_cross_time_, call.end_time);
    }
  }
}

void Auctioneer::start_volatility_call(InstrumentId instrument_id, PriceRange band) {
  const Price anchor_price = statuses_.get_anchor_price(instrument_id);
  InstrumentStatus status = statuses_.get_status(instrument_id);
  status.cross = CrossType::kReopening;
  status.is_volatility_call = true;
  begin_call(status, statuses_.get_rules(instrument_id).volatility_call_ms * 1ms);
  write_collar(instrument_id, anchor_price,
               rule_version_ < RuleVersion::kRelease041 ? band : get_valid_prices(instrument_id));
  volatility_call_count_.add();
}

void Auctioneer::on_band_changed(InstrumentId instrument_id) {
  if (statuses_.get_status(instrument_id).is_volatility_call &&
      rule_version_ >= RuleVersion::kRelease041) {
    write_collar(instrument_id, statuses_.get_reference_price(instrument_id),
                 get_valid_prices(instrument_id));
  }
}

PriceRange Auctioneer::get_valid_prices(InstrumentId instrument_id) const {
  const InstrumentRules& rules = market_.get_rules(instrument_id);
  return rules.get_band().round_inward(rules.tick_size);
}

void Auctioneer::write_collar(InstrumentId instrument_id, Price reference_price,
                              PriceRange prices) {
  feed_.write_message(instrument_id,
                      itch::AuctionCollar{.symbol = feed_.get_symbol(instrument_id),
                                          .reference_price = to_underlying(reference_price),
                                          .upper_price = to_underlying(prices.upper),
                                          .lower_price = to_underlying(prices.lower)});
}

void Auctioneer::begin_call(InstrumentStatus status, Duration duration) {
  status.phase = TradingPhase::kCall;
  if (rule_version_ >= RuleVersion::kRelease041) {
    status.set_call_duration(static_cast<std::uint32_t>(duration / 1ms));
  }
  statuses_.set_status(status);
  Call& call = calls_[status.instrument_id];
  call = {.duration = duration, .due_time = call.due_time};
  book_.start_count(status.instrument_id);
  schedule_call(status.instrument_id);
  update_timer();
}

void Auctioneer::end_call(InstrumentId instrument_id) {
  InstrumentStatus status = statuses_.get_status(instrument_id);
  if (status.phase == TradingPhase::kCall && is_running(instrument_id)) {
    status.phase = TradingPhase::kCrossing;
    statuses_.set_status(status);
    set_due_time(instrument_id, time_.wall);
    min_cross_time_ = {};
  }
}

void Auctioneer::refresh_instrument(InstrumentId instrument_id) {
  statuses_.refresh_status(instrument_id);
  update_halted_cross(instrument_id);
  if (const InstrumentStatus status = statuses_.get_status(instrument_id);
      status.phase == TradingPhase::kCall) {
    // A call of an earlier generation has only its status.
    calls_.try_emplace(instrument_id, Call{.duration = status.call_seconds * 1s});
    book_.start_count(instrument_id);
    schedule_call(instrument_id);
    update_timer();
  }
}

void Auctioneer::close_day() {
  while (!calls_.empty()) {
    close_instrument(calls_.begin()->first);
  }
  clear();
  book_.clear();
}

void Auctioneer::close_instrument(InstrumentId instrument_id) {
  InstrumentStatus status = statuses_.get_status(instrument_id);
  status.leave_call(TradingPhase::kClosed);
  statuses_.set_status(status);
  if (const auto call = calls_.extract(instrument_id)) {
    schedule_.erase({call.mapped().due_time, instrument_id});
    book_.end_count(instrument_id);
  }
}

void Auctioneer::start_day() {
  if (statuses_.is_empty()) {
    return;
  }
  for (const InstrumentId instrument_id : statuses_.list_instruments()) {
    InstrumentStatus status = statuses_.get_status(instrument_id);
    if (status.phase == TradingPhase::kClosed) {
      status.phase = TradingPhase::kContinuous;
      statuses_.set_status(status);
    } else if (status.phase == TradingPhase::kCall) {
      refresh_instrument(instrument_id);
    }
  }
}

bool Auctioneer::must_finish_jobs() {
  if (!jobs_.has_account_jobs() || min_cross_time_ > time_.wall) {
    return false;
  }
  min_cross_time_ = WallTime::max();
  for (const auto& [instrument_id, call] : calls_) {
    min_cross_time_ =
        std::min(min_cross_time_, is_crossing(instrument_id) ? WallTime{} : call.end_time);
  }
  return min_cross_time_ <= time_.wall;
}

void Auctioneer::finish_jobs_before_cross() {
  steps_.add_action([this] {
    if (must_finish_jobs()) {
      jobs_.finish_account_jobs();
    }
  });
}

void Auctioneer::run_due_work() {
  finish_jobs_before_cross();
  steps_.add_action([this] { unit_count_ = 0; });
  steps_.add_step([this] {
    for (const std::int64_t end = unit_count_ + kUnitsPerStep; unit_count_ < units_per_entry_;) {
      if (unit_count_ >= end) {
        return false;
      }
      if (schedule_.empty() || schedule_.begin()->first > time_.wall) {
        update_timer();
        return true;
      }
      if (channels_.is_congested(make_sequencer_node())) {
        channels_.set_timer(timer_time_ = time_.wall + kCongestionRetryInterval);
        return true;
      }
      advance_call(schedule_.begin()->second);
      if (steps_.has_added_steps()) {
        return false;
      }
    }
    if (!schedule_.empty() && schedule_.begin()->first < time_.wall) {
      set_due_time(schedule_.begin()->second, time_.wall);  // The instruments take turns.
    }
    update_timer();
    return true;
  });
}

void Auctioneer::finish_crosses(const TradingScope& scope) {
  const auto [begin, end] = scope.is_market() ? std::pair{calls_.begin(), calls_.end()}
                                              : calls_.equal_range(scope.instrument_id);
  for (auto entry = begin; entry != end; ++entry) {
    if (is_crossing(entry->first)) {
      if (rule_version_ >= RuleVersion::kRelease041) {
        finish_jobs_before_cross();
      }
      steps_.add_step([this, instrument_id = entry->first] {
        advance_call(instrument_id);
        update_timer();
        return !calls_.contains(instrument_id);
      });
    }
  }
}

void Auctioneer::clear() {
  calls_.clear();
  schedule_.clear();
  halted_crosses_.clear();
  update_timer();
}

void Auctioneer::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, calls_, timer_time_);
}

void Auctioneer::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, calls_, timer_time_);
  min_cross_time_ = {};
  schedule_.clear();
  halted_crosses_.clear();
  for (const auto& [instrument_id, call] : calls_) {
    schedule_.emplace(call.due_time, instrument_id);
    update_halted_cross(instrument_id);
  }
  channels_.set_timer(timer_time_);
}

bool Auctioneer::is_running(InstrumentId instrument_id) const {
  return market_.is_open() && !statuses_.get_status(instrument_id).is_halted;
}

void Auctioneer::set_due_time(InstrumentId instrument_id, WallTime time) {
  schedule_.erase({std::exchange(calls_.at(instrument_id).due_time, time), instrument_id});
  schedule_.emplace(time, instrument_id);
}

void Auctioneer::schedule_call(InstrumentId instrument_id) {
  Call& call = calls_.at(instrument_id);
  if (!is_running(instrument_id)) {
    call.end_time = WallTime::max();
    return set_due_time(instrument_id, WallTime::max());
  }
  // The genesis has no time, so its calls start with their first imbalance message.
  if (call.duration > Duration{} && call.end_time == WallTime::max() && time_.wall != WallTime{}) {
    call.end_time = time_.wall + call.duration + compute_call_extension(call.duration, time_.log);
    min_cross_time_ = std::min(min_cross_time_, call.end_time);
  }
  set_due_time(instrument_id, book_.is_counted(instrument_id)
                                  ? std::min(call.end_time, call.imbalance_time)
                                  : std::min(call.due_time, time_.wall));
}

// Work that is due must not wait for a leader whose clock is behind that of its predecessor.
void Auctioneer::update_timer() {
  const WallTime time = schedule_.empty() ? WallTime::max() : schedule_.begin()->first;
  timer_time_ = time <= time_.wall ? WallTime{} : time;
  channels_.set_timer(timer_time_);
}

void Auctioneer::update_halted_cross(InstrumentId instrument_id) {
  if (is_crossing(instrument_id) && statuses_.has_halt(instrument_id)) {
    halted_crosses_.insert(instrument_id);
  } else {
    halted_crosses_.erase(instrument_id);
  }
}

void Auctioneer::advance_call(InstrumentId instrument_id) {
  const Call& call = calls_.at(instrument_id);
  if (crosses_.has_cross(instrument_id)) {
    if (!crosses_.advance_cross(instrument_id)) {
      complete_cross(instrument_id);
    }
  } else if (jobs_.has_instrument_jobs(instrument_id) &&
             (is_crossing(instrument_id) || call.end_time <= time_.wall)) {
    return jobs_.finish_instrument_jobs(instrument_id);
  } else if (!book_.count_next_order(instrument_id)) {
    if (is_crossing(instrument_id)) {
      return start_cross(instrument_id);
    }
    if (call.end_time <= time_.wall) {
      end_call(instrument_id);
    } else if (call.imbalance_time <= time_.wall) {
      return publish_imbalance(instrument_id);
    } else {
      schedule_call(instrument_id);
    }
  }
  ++unit_count_;
}

void Auctioneer::plan_cross(InstrumentId instrument_id, std::span<const BookLane> lanes,
                            std::function<void(const CrossPlan&)> on_plan) {
  const InstrumentRules& rules = market_.get_rules(instrument_id);
  const AuctionTerms terms{rules.get_band(), rules.tick_size,
                           statuses_.get_reference_price(instrument_id)};
  steps_.add_step([this, planner = book_.make_planner(instrument_id, lanes, terms),
                   on_plan = std::move(on_plan)]() mutable {
    if (!planner.advance_plan(kLevelsPerStep)) {
      return false;
    }
    unit_count_ += 1 + planner.get_plan().visited_level_count / kLevelsPerUnit;
    on_plan(planner.get_plan());
    return true;
  });
}

void Auctioneer::publish_imbalance(InstrumentId instrument_id) {
  calls_.at(instrument_id).imbalance_time = time_.wall + kImbalanceInterval;
  schedule_call(instrument_id);
  const std::span lanes = list_lanes(statuses_.get_status(instrument_id).cross);
  plan_cross(instrument_id, lanes, [=, this](const CrossPlan& near_plan) {
    plan_cross(instrument_id, lanes.subspan(to_underlying(BookLane::kAuctionOnly)),
               [=, this](const CrossPlan& far_plan) {
                 write_imbalance(instrument_id, near_plan, far_plan);
               });
  });
}

void Auctioneer::write_imbalance(InstrumentId instrument_id, const CrossPlan& near_plan,
                                 const CrossPlan& far_plan) {
  const CrossType cross = statuses_.get_status(instrument_id).cross;
  // ITCH states the paired and imbalance shares at this price.
  const Price reference_price = near_plan.quantity > 0 && rule_version_ >= RuleVersion::kRelease041
                                    ? near_plan.price
                                    : statuses_.get_reference_price(instrument_id);
  feed_.write_message(
      instrument_id,
      itch::Imbalance{.paired_quantity = near_plan.quantity,
                      .imbalance_quantity = static_cast<std::uint64_t>(
                          near_plan.quantity > 0 ? std::abs(near_plan.imbalance) : 0),
                      .direction = get_imbalance_direction(near_plan),
                      .symbol = feed_.get_symbol(instrument_id),
                      .far_price = get_indicative_price(far_plan),
                      .near_price = get_indicative_price(near_plan),
                      .reference_price = to_underlying(reference_price),
                      .cross_type = ouch::get_cross_code(cross)});
}

void Auctioneer::start_cross(InstrumentId instrument_id) {
  KESTREL_ASSERT(!jobs_.has_account_jobs() || rule_version_ < RuleVersion::kRelease041,
                 "the cross of instrument {} precedes a job", instrument_id);
  const CrossType cross = statuses_.get_status(instrument_id).cross;
  plan_cross(instrument_id, list_lanes(cross), [=, this](const CrossPlan& plan) {
    Call& call = calls_.at(instrument_id);
    call.quantity = plan.quantity;
    call.price = plan.quantity > 0 ? plan.price : statuses_.get_reference_price(instrument_id);
    book_.end_count(instrument_id);
    crosses_.start_cross(instrument_id, cross, plan);
  });
}

void Auctioneer::complete_cross(InstrumentId instrument_id) {
  const Call call = calls_.extract(instrument_id).mapped();
  schedule_.erase({call.due_time, instrument_id});
  book_.end_count(instrument_id);
  const MatchNumber last_match_number = crosses_.end_cross(instrument_id);
  InstrumentStatus status = statuses_.get_status(instrument_id);
  feed_.write_message(
      instrument_id,
      itch::CrossTrade{.quantity = call.quantity,
                       .symbol = feed_.get_symbol(instrument_id),
                       .price = to_underlying(call.price),
                       .match_number = call.quantity > 0 ? to_underlying(last_match_number) : 0,
                       .cross_type = ouch::get_cross_code(status.cross)});
  const bool is_close = status.cross == CrossType::kClosing;
  status.leave_call(is_close ? TradingPhase::kClosed : TradingPhase::kContinuous);
  if (is_close) {
    status.closing_price = call.price;
    status.closing_day = market_.get_day_number();
  }
  status.auction_quantity = call.quantity;
  status.auction_price = call.price;
  ++status.auction_count;
  statuses_.set_status(status);
  update_halted_cross(instrument_id);
  auction_count_.add();
}

}  // namespace kestrel
