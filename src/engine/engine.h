#pragma once

#include <optional>
#include <vector>

#include "channel/service.h"
#include "engine/matcher.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// One engine's replicated logic: it admits requests by epoch, then passes them to the Matcher.
class Engine final : public Service {
 public:
  Engine(const NodeContext& context, ChannelTable& channels);

  void on_messages(NodeId peer, Bytes messages, WallTime time) override;
  void on_channel_closed(NodeId peer) override;
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;
  [[nodiscard]] std::size_t estimate_state_size() const override {
    return orders_.estimate_state_size() + accounts_.get_account_count() * sizeof(EngineAccount);
  }

 private:
  void apply_batch(NodeId peer, Bytes messages);
  void on_gateway_message(GatewayId gateway_id, Bytes message);
  void on_fence(GatewayId gateway_id, const FenceRequest& request);
  void send_fence_reply(AccountIndex account_index);
  void admit_request(GatewayId gateway_id, const auto& request);
  void reject_stale_request(GatewayId gateway_id, const auto& request);

  void on_request(AccountIndex account_index, const EnterRequest& request);
  void on_request(AccountIndex account_index, const ReplaceRequest& request);
  void on_request(AccountIndex account_index, const CancelRequest& request);
  void on_request(AccountIndex account_index, const MassCancelRequest& request);
  void replace_order(EngineAccount& account, OrderIndex index, const ReplaceRequest& request);
  [[nodiscard]] std::optional<RejectReason> check_trading_state(InstrumentId instrument_id);

  void on_command(const StreamEvent& event);
  void set_halted(const Instrument& instrument);
  void kill_account(AccountIndex account_index, Epoch epoch);
  void set_market_phase(MarketPhase phase);

  ChannelTable& channels_;
  EngineAccountTable accounts_;
  OrderStore orders_;
  ResponseWriter responses_;
  Matcher matcher_;
  std::vector<std::uint8_t> halt_flags_;  // Indexed by InstrumentId.
  MarketPhase market_phase_;
  std::uint64_t last_order_reference_;
  WallTime command_time_;

  Metric& request_count_;
  Metric& stale_request_count_;
  Metric& fence_count_;
  Metric& open_order_count_;
};

}  // namespace kestrel
