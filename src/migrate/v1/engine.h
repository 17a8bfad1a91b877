#pragma once

#include <optional>
#include <vector>

#include "migrate/v1/matcher.h"
#include "migrate/v1/sequencer_messages.h"
#include "migrate/v1/service.h"

namespace kestrel::v1 {

/// One engine's replicated logic: it admits requests by epoch, then passes them to the Matcher.
class Engine final : public Service {
 public:
  Engine(const Context& context, ChannelTable& channels);

  void on_messages(NodeId peer, Bytes messages, WallTime time) override;
  void on_channel_closed(NodeId peer) override;
  void save_state(CheckpointWriter& checkpoint) const override;
  void load_state(Bytes& checkpoint) override;

 private:
  struct InstrumentState {
    Price tick_size{};  // 0 if the instrument is unknown.
    Flag is_halted = false;
    std::array<std::uint8_t, 3> padding{};
  };

  /// Adds the account if it is new.
  AccountIndex get_account_index(AccountId account_id);
  AccountIndex add_account(AccountId account_id);

  void on_gateway_messages(GatewayId gateway_id, Bytes messages);
  void on_sequencer_messages(Bytes messages);
  void on_gateway_message(GatewayId gateway_id, Bytes message);
  void on_account_message(GatewayId gateway_id, Bytes message);
  void on_fence(GatewayId gateway_id, const FenceRequest& request);
  void send_fence_reply(AccountIndex account_index);
  void admit_request(GatewayId gateway_id, const auto& request);
  void reject_stale_request(GatewayId gateway_id, const auto& request);

  void on_request(EngineAccount& account, AccountIndex account_index, const EnterRequest& request);
  void on_request(EngineAccount& account, AccountIndex account_index,
                  const ReplaceRequest& request);
  void on_request(EngineAccount& account, AccountIndex account_index, const CancelRequest& request);
  void on_request(EngineAccount& account, AccountIndex account_index,
                  const MassCancelRequest& request);
  void replace_order(EngineAccount& account, OrderIndex index, const ReplaceRequest& request);
  [[nodiscard]] std::optional<RejectReason> check_order(InstrumentId instrument_id, Price price);
  [[nodiscard]] bool is_id_available(const EngineAccount& account, AccountIndex account_index,
                                     OrderId order_id) const;

  void on_command(const StreamEvent& event);
  void set_instrument(const Instrument& instrument);
  void kill_account(AccountIndex account_index, Epoch epoch);
  void set_market_phase(MarketPhase phase);

  ChannelTable& channels_;
  EngineAccountTable accounts_;
  OrderStore orders_;
  ResponseWriter responses_;
  Matcher matcher_;
  std::vector<InstrumentState> instruments_;  // Indexed by InstrumentId.
  MarketPhase market_phase_;
  std::uint64_t last_order_reference_;
  WallTime command_time_;
};

}  // namespace kestrel::v1
