#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "checker/check_result.h"
#include "checker/checker_config.h"
#include "checker/engine_rules.h"
#include "checker/firm_credit_check.h"
#include "checker/history_file.h"
#include "checker/log_queue.h"
#include "checker/stream_check.h"
#include "core/account_index_map.h"
#include "core/node_id.h"

namespace kestrel::history {

/// Takes the committed logs, runs the StreamCheck and routes the records to the shards in batches.
/// One thread calls it.
class LogRouter {
 public:
  explicit LogRouter(const CheckerConfig& config);

  /// Takes each committed event once, in order.
  void on_stream_event(const StreamEvent& event);
  /// Declares that the events not yet given, through `sequence`, belong to other clients' accounts.
  /// If there are any, matches are no longer paired.
  void skip_stream_through(Sequence sequence);

  /// Takes whole channel messages from `sender` that the engine has committed: each once, in the
  /// order of that engine's log.
  void on_engine_messages(EngineId engine_id, NodeId sender, Bytes messages, LogTime time);
  void on_engine_record(const EngineRecord& record);

  /// Ends the checks that need `source`, and adds `message` to CheckResult::source_errors.
  void on_source_error(LogSource source, std::string_view message);

  /// Passes the input since the last call, if there is any, to the shards.
  void publish_batch();

  /// Gives the next batch that is not announced yet its position among the clients' messages.
  /// Another thread may call it, but only publish_announced_batch may publish meanwhile.
  void announce_batch();
  /// Publishes what `feed_records` passes to this router as one batch, even if that is empty.
  void publish_announced_batch(const std::function<void()>& feed_records);

  /// Returns the most batches that a shard has yet to check. The caller bounds it.
  [[nodiscard]] std::size_t count_queued_batches() const;

  [[nodiscard]] Sequence get_stream_sequence() const { return stream_check_.get_sequence(); }
  [[nodiscard]] bool has_whole_stream() const { return stream_check_.has_whole_stream(); }
  [[nodiscard]] const CheckResult& get_result() const { return result_; }

 private:
  friend class Checker;

  LogBatch& get_batch(AccountId account_id);
  void count_record();
  void finish_checks();

  AccountIndexMap account_indexes_;
  std::vector<std::uint16_t> shard_indexes_;  // Indexed by AccountIndex.
  std::vector<LogBatch> batches_;             // Indexed by shard, as is queues_.
  std::vector<LogQueue> queues_;
  std::size_t unpublished_count_ = 0;
  bool is_batch_announced_ = false;
  StreamCheck stream_check_;
  std::optional<FirmCreditCheck> firm_credit_check_;
  bool has_other_clients_;
  std::array<EngineRules, kMaxEngineCount> engine_rules_;
  CheckResult result_;
  HistoryWriter writer_;
};

}  // namespace kestrel::history
