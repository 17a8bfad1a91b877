#pragma once

#include <optional>
#include <vector>

#include "channel/channel_client.h"
#include "core/node_context.h"
#include "gateway/account_table.h"
#include "wire/ouch_messages.h"

namespace kestrel::gateway {

/// Above this unconfirmed backlog on an engine's channel, new orders for it get kOverloaded.
inline constexpr std::size_t kMaxEngineBacklogBytes = 4 << 20;

/// The state that all parts of a gateway share.
struct GatewayContext {
  explicit GatewayContext(const NodeContext& node_context)
      : node{node_context},
        config{node_context.config.gateway},
        sequencer_channel{node_context, make_sequencer_node()} {
    engine_channels.reserve(node.config.engine_count);
    for (std::size_t index = 0; index < node.config.engine_count; ++index) {
      engine_channels.emplace_back(node, make_engine_node(static_cast<EngineId>(index)));
      all_engines.set(index);
    }
  }

  [[nodiscard]] bool is_overloaded(EngineId engine_id) const {
    const ChannelClient& channel = engine_channels[to_underlying(engine_id)];
    return channel.get_unconfirmed_bytes() > kMaxEngineBacklogBytes || channel.is_overloaded();
  }

  /// P5: while a gap is open, a spend is decided only in the step that repairs an earlier gap, and
  /// only if it arrived before every open gap was known.
  [[nodiscard]] bool must_wait_for_stream(MonotonicTime arrival_time) const {
    return gap_start_time && (!has_just_repaired_gap || arrival_time >= *gap_start_time);
  }

  /// Sends an order request under the account's epoch and counts it as unanswered.
  template <typename Request>
  void send_request(Account& account, EngineId engine_id, Request request) {
    request.account_id = account.id;
    request.epoch = account.epoch;
    account.pending_requests.add(engine_id);
    engine_channels[to_underlying(engine_id)].send_message(request);
  }

  [[nodiscard]] ouch::Timestamp get_timestamp() const { return ouch::to_timestamp(now.wall); }

  NodeContext node;
  const GatewayConfig& config;
  ClockReading now;             // Of the event that is being handled.
  Sequence applied_sequence{};  // Every loaded ledger is exact at it.
  AccountTable accounts{node.genesis.accounts};
  std::optional<MonotonicTime> gap_start_time;  // Of the oldest open gap.
  bool has_just_repaired_gap = false;
  EngineSet all_engines;
  std::vector<ChannelClient> engine_channels;  // Indexed by EngineId.
  ChannelClient sequencer_channel;
};

}  // namespace kestrel::gateway
