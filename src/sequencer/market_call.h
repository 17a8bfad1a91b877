#pragma once

#include "core/serialization.h"
#include "stream/reference_data.h"
#include "wire/phased_listing.h"

namespace kestrel {

/// The phase in which a new instrument starts: the market's call, or the close that follows its
/// closing auction. An engine has only its instruments' phases. Requires kRelease041.
class MarketCall {
 public:
  /// Returns the phase that all listed instruments share. Earlier rules have recorded no other.
  [[nodiscard]] static MarketCall infer_from_statuses(const ReferenceData& data);

  /// Takes any event of the stream or of a genesis.
  void apply_event(const StreamEvent& event);
  /// Starts, suspends or ends a timed call. It must follow each change of the market's halt, call
  /// or day, and precede each call and each make_listing.
  void update_timer(const ReferenceData& data, WallTime time);
  /// For the result of infer_from_statuses. Its start is unknown, so the statuses tell its end.
  void adopt_duration(std::uint32_t duration_ms) {
    duration_ms_ = duration_ms;
    has_unknown_start_ = true;
  }
  /// Ends a timed call unless one of `instruments` is still in such a call.
  void end_finished_call(std::span<const Instrument> instruments, const TradingData& data);

  [[nodiscard]] bool awaits_uncross() const {
    return phase_ == TradingPhase::kCall && duration_ms_ == 0;
  }
  [[nodiscard]] bool has_stopped_timer() const {
    return duration_ms_ != 0 && start_time_ == WallTime::max();
  }
  [[nodiscard]] PhasedListing make_listing(const InstrumentListing& listing, WallTime time) const;
  /// Returns what the engine of a new instrument reports.
  [[nodiscard]] InstrumentStatus make_status(InstrumentId instrument_id) const;
  /// The market's halt must follow these, because a call ends it.
  void append_genesis_events(std::vector<GenesisEvent>& events) const;

  [[nodiscard]] bool is_empty() const { return phase_ == TradingPhase::kContinuous; }
  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, phase_, cross_, duration_ms_, start_time_, has_unknown_start_);
  }
  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, phase_, cross_, duration_ms_, start_time_, has_unknown_start_);
  }

 private:
  void end_call();

  TradingPhase phase_{};  // Never kCrossing.
  CrossType cross_{};
  std::uint32_t duration_ms_ = 0;
  WallTime start_time_ = WallTime::max();  // While a timed call runs.
  Flag has_unknown_start_ = false;
};

}  // namespace kestrel
