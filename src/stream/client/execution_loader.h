#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "stream/client/chain_walker.h"
#include "stream/client/partition_state.h"
#include "stream/client/stream_listener.h"

namespace kestrel {

/// An account's newest `count` trade reports of one engine, through `last_match_number`.
struct ExecutionRange {
  MatchNumber last_match_number{};  // A match of this account; it identifies the engine.
  std::uint64_t count = 0;
};

/// Collects the trade reports that a client missed from its account's chain.
class ExecutionLoader {
 public:
  /// A load of more reports than this fails at once.
  static constexpr std::uint64_t kMaxReportCount = 1 << 20;

  ExecutionLoader(const PartitionState& partition, ChainWalker& walker, StreamListener& listener);

  void start_load(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                  std::span<const ExecutionRange> ranges);
  void cancel_load(std::uint64_t tag, AccountId account_id);
  void on_poll(MonotonicTime now);

 private:
  using LoadId = std::pair<std::uint64_t, AccountId>;
  struct EngineReports {
    ExecutionRange range;
    std::vector<StreamEvent> reports;       // Of the completed walks, newest first.
    std::vector<StreamEvent> walk_reports;  // Of the current walk, newest first.
  };
  struct Load {
    std::vector<EngineReports> engines;
    bool exceeds_limit = false;
    Sequence chain_head{};        // Where the latest walk started.
    Sequence applied_sequence{};  // When the latest walk started.
    ChainWalker::WalkId walk_id;
  };

  static bool collect_report(Load& load, const StreamEvent& event);
  static bool has_last_match(const Load& load, const EngineReports& engine);
  void start_walk(LoadId load_id, Sequence chain_head);
  void on_walk_completion(LoadId load_id, bool is_complete);
  void finish_load(LoadId load_id, bool is_complete);

  const PartitionState& partition_;
  ChainWalker& walker_;
  StreamListener& listener_;
  std::map<LoadId, Load> loads_;
  std::set<LoadId> waiting_load_ids_;  // The stream has yet to deliver a last match.
  MonotonicTime retry_time_;
};

}  // namespace kestrel
