#include "stream/client/execution_loader.h"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration kRetryInterval = 1ms;

}  // namespace

ExecutionLoader::ExecutionLoader(const PartitionState& partition, ChainWalker& walker,
                                 StreamListener& listener)
    : partition_{partition}, walker_{walker}, listener_{listener} {}

void ExecutionLoader::start_load(std::uint64_t tag, AccountId account_id, Sequence chain_head,
                                 std::span<const ExecutionRange> ranges) {
  cancel_load(tag, account_id);
  Load& load = loads_[{tag, account_id}];
  std::uint64_t report_count = 0;
  for (const ExecutionRange& range : ranges) {
    if (range.count > 0) {
      load.engines.push_back({range});
      report_count += std::min(range.count, kMaxReportCount + 1);
    }
  }
  load.exceeds_limit = report_count > kMaxReportCount;
  const bool has_work = report_count > 0 && !load.exceeds_limit;
  chain_head = std::max(chain_head, partition_.get_chain_head(account_id));
  start_walk({tag, account_id}, has_work ? chain_head : Sequence{});
}

void ExecutionLoader::cancel_load(std::uint64_t tag, AccountId account_id) {
  if (const auto load = loads_.extract({tag, account_id})) {
    walker_.cancel_walk(load.mapped().walk_id);
    waiting_load_ids_.erase(load.key());
  }
}

void ExecutionLoader::on_poll(MonotonicTime now) {
  if (waiting_load_ids_.empty() || now < retry_time_) {
    return;
  }
  retry_time_ = now + kRetryInterval;
  while (!waiting_load_ids_.empty()) {
    const LoadId load_id = waiting_load_ids_.extract(waiting_load_ids_.begin()).value();
    const Load& load = loads_.at(load_id);
    const Sequence chain_head = partition_.get_chain_head(load_id.second);
    if (chain_head == Sequence{} && load.applied_sequence < partition_.join_sequence) {
      finish_load(load_id, false);  // The match may have been in the gap that a rejoin skipped.
    } else {
      start_walk(load_id, std::max(chain_head, load.chain_head));
    }
  }
}

bool ExecutionLoader::collect_report(Load& load, const StreamEvent& event) {
  if (event.type != EventType::kTradeReport) {
    return true;
  }
  const MatchNumber match_number = event.get_body<TradeReport>().match_number;
  bool needs_more = false;
  for (auto& [range, reports, walk_reports] : load.engines) {
    if (get_engine_id(match_number) == get_engine_id(range.last_match_number) &&
        match_number <= range.last_match_number && walk_reports.size() < range.count) {
      walk_reports.push_back(event);
    }
    needs_more = needs_more || walk_reports.size() < range.count;
  }
  return needs_more;
}

/// A maker's report directly precedes its taker's, which a self-trade puts on the same chain.
bool ExecutionLoader::has_last_match(const Load& load, const EngineReports& engine) {
  if (engine.reports.empty()) {
    return false;
  }
  const StreamEvent& event = engine.reports.front();
  const auto report = event.get_body<TradeReport>();
  return report.match_number == engine.range.last_match_number &&
         (report.liquidity == Liquidity::kRemoved || event.sequence < load.applied_sequence);
}

void ExecutionLoader::start_walk(LoadId load_id, Sequence chain_head) {
  Load& load = loads_.at(load_id);
  load.walk_id = walker_.start_walk(
      load_id.second, {load.chain_head, chain_head},
      [&load](const StreamEvent& event) { return collect_report(load, event); },
      [this, load_id](bool is_complete) { on_walk_completion(load_id, is_complete); });
  load.chain_head = chain_head;
  load.applied_sequence = partition_.applied_sequence;
}

void ExecutionLoader::on_walk_completion(LoadId load_id, bool is_complete) {
  Load& load = loads_.at(load_id);
  if (!is_complete || load.exceeds_limit) {
    finish_load(load_id, false);
    return;
  }
  bool has_all_matches = true;
  bool has_all_reports = true;
  for (EngineReports& engine : load.engines) {
    auto& [range, reports, walk_reports] = engine;
    reports.insert(reports.begin(), walk_reports.begin(), walk_reports.end());
    reports.resize(std::min<std::size_t>(reports.size(), range.count));
    walk_reports.clear();
    has_all_matches = has_all_matches && has_last_match(load, engine);
    has_all_reports = has_all_reports && reports.size() == range.count;
  }
  if (has_all_matches) {
    finish_load(load_id, has_all_reports);
  } else {
    waiting_load_ids_.insert(load_id);
  }
}

void ExecutionLoader::finish_load(LoadId load_id, bool is_complete) {
  const auto load = loads_.extract(load_id);
  if (!is_complete) {
    listener_.on_executions_loaded(load_id.first, load_id.second, std::nullopt);
    return;
  }
  std::vector<StreamEvent> reports;
  for (const EngineReports& engine : load.mapped().engines) {
    reports.insert(reports.end(), engine.reports.begin(), engine.reports.end());
  }
  std::ranges::sort(reports, {}, &StreamEvent::sequence);
  listener_.on_executions_loaded(load_id.first, load_id.second, reports);
}

}  // namespace kestrel
