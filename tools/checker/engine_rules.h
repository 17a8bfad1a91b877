#pragma once

#include <map>
#include <optional>

#include "checker/log_batch.h"
#include "wire/order_messages.h"
#include "wire/sequencer_messages.h"

namespace kestrel::history {

/// Follows one engine's log, and finds the orders that its stamps, controls and bands make it
/// reject. Reading may start within the log, so a rule applies once its inputs have been read.
class EngineRules {
 public:
  void on_stamp(GatewayId gateway_id, const Stamp& stamp) {
    stamps_.at(to_underlying(gateway_id)) = stamp;
  }

  void on_command(const StreamEvent& event) {
    if (event.type == EventType::kInstrumentChanged) {
      const auto instrument = event.get_body<Instrument>();
      instruments_[instrument.id] = instrument;
    } else if (event.type == EventType::kMarketChanged) {
      const bool is_open = event.get_body<MarketState>().phase == MarketPhase::kOpen;
      open_sequence_ = is_open ? event.sequence : open_sequence_;
    } else if (event.type == EventType::kPositionLimitSet) {
      control_sequences_[event.get_body<PositionLimit>().account_id] = event.sequence;
    } else if (event.type != EventType::kAccountKilled &&
               event.type != EventType::kMassCancelOrdered) {
      control_sequences_[event.account_id] = event.sequence;
    }
  }

  void on_firm_control(const FirmControl& control) {
    for (const AccountId account_id : control.get_account_ids()) {
      control_sequences_[account_id] = control.sequence;
    }
  }

  [[nodiscard]] Sequence get_stamp_sequence(GatewayId gateway_id) const {
    return stamps_.at(to_underlying(gateway_id)).value_or(Stamp{}).sequence;
  }

  /// `order` is an Enter or a Replace. A Replace does not name its instrument.
  [[nodiscard]] std::optional<EngineRecordType> find_broken_rule(const EngineRecord& order,
                                                                 InstrumentId instrument_id,
                                                                 LogTime time) const {
    if (const std::optional<Stamp>& stamp = stamps_.at(to_underlying(order.gateway_id))) {
      const auto& [type, padding, stamp_time, sequence] = *stamp;
      if (stamp_time < time - kOrderDeadline || stamp_time > time + kOrderDeadline) {
        return EngineRecordType::kExpiredOrder;
      }
      const auto control = control_sequences_.find(order.account_id);
      // Only reductions may be sent under kMaxSequence, which passes every control.
      if (sequence < open_sequence_ || sequence == kMaxSequence ||
          (control != control_sequences_.end() && sequence < control->second)) {
        return EngineRecordType::kOrderBeforeControl;
      }
    }
    const auto instrument = instruments_.find(instrument_id);
    if (instrument != instruments_.end() && order.price != Price{} &&
        (order.price < instrument->second.lower_band ||
         order.price > instrument->second.upper_band)) {
      return EngineRecordType::kOrderOutsideBand;
    }
    return std::nullopt;
  }

 private:
  Sequence open_sequence_{};
  std::vector<std::optional<Stamp>> stamps_{kMaxGatewayCount};  // Indexed by GatewayId.
  std::map<AccountId, Sequence> control_sequences_;
  std::map<InstrumentId, Instrument> instruments_;
};

}  // namespace kestrel::history
