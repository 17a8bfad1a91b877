#pragma once

#include <map>

#include "checker/account_state.h"
#include "checker/log_batch.h"

namespace kestrel::history {

/// P2 and P4: each acked order is in an engine's log, under the epoch of that engine's latest
/// fence and within EngineRules, and an epoch that spends has been fenced at every engine of its
/// set. No other engine has an earlier owner.
class EngineLogCheck {
 public:
  /// Returns the order that `record` has logged under a valid epoch, or null.
  const Order* on_record(AccountState& account, const EngineRecord& record);
  /// A record of `engine_id` has been read.
  [[nodiscard]] Epoch get_epoch(EngineId engine_id) const {
    return fences_[to_underlying(engine_id)].epoch;
  }
  /// Assumes that the fences are inline, because reading their address would miss the cache.
  void prefetch_fence(EngineId engine_id) const {
    const auto* const address = reinterpret_cast<const std::byte*>(&fences_);
    prefetch_line(address);
    prefetch_line(address + sizeof(std::vector<Fence>) + to_underlying(engine_id) * sizeof(Fence));
  }
  /// Erases the stale requests whose orders have left the table without an ack.
  void prune_stale_requests(AccountState& account);
  [[nodiscard]] bool is_awaiting_logs(const AccountState& account) const;
  void finish_checks(const AccountState& account) const;

 private:
  struct Fence {
    Epoch epoch{};
    GatewayId gateway_id = kNoGateway;

    bool operator==(const Fence&) const = default;
  };

  /// A logged request that its engine had to reject.
  struct StaleRequest {
    EngineRecord record;
    Fence fence;
  };

  const Order* on_order_record(AccountState& account, const EngineRecord& record,
                               const Fence& fence);
  /// Returns whether the engine at `index` may still accept an epoch below the one that has spent.
  [[nodiscard]] bool is_unfenced(const AccountState& account, std::size_t index) const;
  void report_unlogged_order(const AccountState& account, const Order& order) const;

  EngineVector<Fence> fences_;
  std::map<OrderId, StaleRequest> stale_requests_;
  EngineMask removed_engines_ = 0;  // Their fence is that of a kRemoval.
};

/// P5: an order that was refused for a stream gap must not have reached an engine.
void check_gap_refusal(const AccountState& account, const Order& order);

}  // namespace kestrel::history
