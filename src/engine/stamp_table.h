#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "core/serialization.h"
#include "engine/account_table.h"

namespace kestrel {

/// The sequence of each instrument's newest kInstrumentLimitsSet.
struct InstrumentControls {
  [[nodiscard]] bool is_empty() const { return sequences.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, sequences); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, sequences); }

  std::map<InstrumentId, Sequence> sequences;
};

/// Each gateway's newest Stamp, and the rules by which a stamp makes a request too old. Until
/// a session's first stamp, its time and sequence are 0.
class StampTable {
 public:
  void set_stamp(GatewayId gateway_id, const Stamp& stamp) {
    stamps_[to_underlying(gateway_id)] = {stamp.log_time, stamp.sequence};
  }
  void clear_stamp(GatewayId gateway_id) { stamps_[to_underlying(gateway_id)] = {}; }

  void on_control(AccountControl& account, Sequence sequence) {
    account.control_sequence = std::max(account.control_sequence, sequence);
    newest_control_sequence_ = std::max(newest_control_sequence_, sequence);
  }
  void on_control(InstrumentId instrument_id, Sequence sequence) {
    instrument_controls_.sequences[instrument_id] = sequence;
    newest_control_sequence_ = std::max(newest_control_sequence_, sequence);
  }
  void on_market_open(Sequence sequence) { open_sequence_ = sequence; }
  [[nodiscard]] Sequence get_open_sequence() const { return open_sequence_; }

  /// A stamp that is as far ahead of `entry_time` predates a restart of the whole group.
  [[nodiscard]] bool is_expired(GatewayId gateway_id, LogTime entry_time) const {
    // Unsigned, so that no value of a stamp overflows.
    const std::uint64_t age = to_ticks(entry_time) - to_ticks(get_stamp(gateway_id).log_time);
    return age + kOrderDeadline.count() > 2 * kOrderDeadline.count();
  }

  /// Returns whether the gateway checked its request without the newest control of its account or
  /// instrument.
  [[nodiscard]] bool precedes_control(GatewayId gateway_id, const EngineAccountTable& accounts,
                                      AccountIndex account_index,
                                      InstrumentId instrument_id) const {
    const Sequence sequence = get_stamp(gateway_id).sequence;
    // The first comparison usually saves a cache miss.
    return sequence < newest_control_sequence_ &&
           (sequence < accounts.read_control(account_index).control_sequence ||
            sequence < get_control_sequence(instrument_id));
  }

  /// Returns whether the gateway's request belongs to an earlier trading day.
  [[nodiscard]] bool precedes_market_open(GatewayId gateway_id) const {
    return get_stamp(gateway_id).sequence < open_sequence_;
  }

  /// They have a checkpoint section of their own.
  [[nodiscard]] InstrumentControls& get_instrument_controls() { return instrument_controls_; }
  [[nodiscard]] const InstrumentControls& get_instrument_controls() const {
    return instrument_controls_;
  }

  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, stamps_, newest_control_sequence_, open_sequence_);
  }
  void load_state(Bytes& checkpoint) {
    load_fields(checkpoint, stamps_, newest_control_sequence_, open_sequence_);
  }

 private:
  struct Entry {
    LogTime log_time;
    Sequence sequence{};
  };

  [[nodiscard]] static std::uint64_t to_ticks(LogTime time) {
    return static_cast<std::uint64_t>(time.time_since_epoch().count());
  }
  [[nodiscard]] const Entry& get_stamp(GatewayId gateway_id) const {
    return stamps_[to_underlying(gateway_id)];
  }
  [[gnu::noinline]] [[nodiscard]] Sequence get_control_sequence(InstrumentId instrument_id) const {
    const auto entry = instrument_controls_.sequences.find(instrument_id);
    return entry == instrument_controls_.sequences.end() ? Sequence{} : entry->second;
  }

  Sequence newest_control_sequence_{};  // Of any account or instrument.
  Sequence open_sequence_{};
  std::array<Entry, kMaxGatewayCount> stamps_{};
  InstrumentControls instrument_controls_;
};

}  // namespace kestrel
