#pragma once

#include <map>
#include <memory>

#include "admin/api/api_result.h"
#include "io/tool_endpoint.h"
#include "stream/client/account_fetcher.h"
#include "stream/client/chain_walker.h"
#include "stream/client/ledger_transfer.h"
#include "stream/client/position_fetcher.h"
#include "stream/client/reference_loader.h"
#include "wire/engine_progress.h"
#include "wire/exposure_messages.h"
#include "wire/sequencer_messages.h"
#include "wire/trade_lookup.h"

namespace kestrel::admin {

struct LedgerSnapshot {
  Sequence sequence{};  // At which `ledger` is exact.
  AccountLedger ledger;
};

struct GatewayView {
  GatewayId gateway_id{};
  ExposureReply header;
  AccountExposure exposure;
};

struct GatewayLag {
  /// After a short wait, they still lack output that one of `checked_engines` had committed before
  /// the query.
  std::vector<GatewayId> lagging_gateways;
  EngineMask checked_engines = kAllEngines;  // The others have not answered.
};

struct GatewayViews {
  std::vector<GatewayView> views;
  std::vector<GatewayId> unresponsive_gateways;
};

/// An account's counters, summed over all engines.
struct EngineTotals {
  MoneyCounter net_reserved;
  MoneyCounter buy_counter;
  MoneyCounter sell_counter;
  std::uint32_t open_order_count = 0;

  bool operator==(const EngineTotals&) const = default;
};

struct EngineSums {
  std::map<AccountId, EngineTotals> totals;
  bool is_complete = false;  // Otherwise `totals` lacks the rows of some engine.

  bool operator==(const EngineSums&) const = default;
};

/// Covers the output that an engine had committed before a read began.
struct EngineProgress {
  FeedPosition feed_position;
  std::vector<ChannelPosition> channel_positions;  // Of the requested gateways.
};

/// Blocking reads of the cluster's state, for one thread at a time. It has its own socket, so a
/// bulk read never delays a kill switch. A read fails once it makes no progress for 3 s.
class ClusterReader {
 public:
  ClusterReader(const ClusterConfig& config, const Genesis& genesis,
                std::unique_ptr<ToolEndpoint> endpoint);

  /// Reads fail soon after `is_cancelled` returns true. An empty function ends that.
  void set_cancellation(std::function<bool()> is_cancelled) {
    is_cancelled_ = std::move(is_cancelled);
  }

  /// Returns a sequence that covers every event committed before this call. Fails without a leader.
  [[nodiscard]] ApiResult<Sequence> fetch_last_sequence();
  /// Returns the position of the existing `sequence`, or an error unless the stream contains
  /// `earlier_position`.
  [[nodiscard]] ApiResult<StreamPosition> confirm_position(StreamPosition earlier_position,
                                                           Sequence sequence);
  [[nodiscard]] ApiResult<ReferenceSnapshot> fetch_reference_events(Sequence after,
                                                                    Sequence min_sequence);
  [[nodiscard]] ApiResult<LedgerSnapshot> fetch_ledger(AccountId account_id, Sequence min_sequence);
  /// Each ledger is exact at its own sequence; see LedgerCopy. With `accepts_stored_copy`, a shard
  /// needs no account service; see LedgerTransfer::add_stored_sources.
  [[nodiscard]] ApiResult<LedgerCopy> fetch_ledger_pages(Sequence min_sequence,
                                                         bool accepts_stored_copy = false);
  /// As fetch_ledger_pages, but replays the copy's range, so that all are exact at one sequence.
  [[nodiscard]] ApiResult<LedgerCopy> fetch_all_ledgers(Sequence min_sequence);

  /// Asks each gateway for its accounts, with one request in flight for each gateway. Only a view
  /// with a stream gap can be older than `min_sequence`.
  [[nodiscard]] GatewayViews fetch_views(
      const std::map<GatewayId, std::vector<AccountId>>& account_ids, Sequence min_sequence);

  /// Has no entry for an engine that confirms none within `timeout`. Requires rule version 4, and
  /// at most kMaxProgressGatewayCount gateways.
  [[nodiscard]] std::map<EngineId, EngineProgress> fetch_engine_progress(
      EngineMask engines, std::span<const GatewayId> gateway_ids, Duration timeout);
  /// Requires rule version 4.
  [[nodiscard]] GatewayLag fetch_gateway_lag(std::span<const GatewayId> gateway_ids);

  /// Asks the first `engine_count` engines. The complete
  /// totals of a single account are those of one instant.
  [[nodiscard]] EngineSums fetch_engine_totals(std::span<const AccountId> account_ids,
                                               std::size_t engine_count);

  /// Visits the stream's events in `range`, oldest first.
  [[nodiscard]] ApiResult<> visit_range(SequenceRange range,
                                        const std::function<void(EventSpan)>& visit_events);
  /// Visits the account's events in `range`, newest first. `range.last` is one of them, or 0.
  [[nodiscard]] ApiResult<> walk_chain(AccountId account_id, SequenceRange range,
                                       const ChainWalker::EventVisitor& visit_event);
  /// Fails if no replica has the next event.
  [[nodiscard]] ApiResult<AccountPage> fetch_account_page(const AccountRequest& request);
  /// As fetch_account_page, but then returns a page with `is_trimmed`.
  [[nodiscard]] ApiResult<AccountPage> try_fetch_account_page(const AccountRequest& request);

  /// Returns std::nullopt if no account service supplies them promptly. Requires rule version 4.
  [[nodiscard]] ApiResult<std::optional<PositionSnapshot>> fetch_position_snapshot(
      AccountId account_id);

  /// The reply reflects at least `min_sequence`. Requires rule version 4.
  [[nodiscard]] ApiResult<TradeLookupReply> look_up_trades(TradeLookup lookup,
                                                           Sequence min_sequence);

  /// Returns the final outcomes that the sequencer reports within a short time.
  [[nodiscard]] std::map<RequestId, CompletedRequest> fetch_outcomes(
      std::span<const OutcomeRequest> requests);

 private:
  /// Each engine answers at its own time.
  EngineSums sum_engine_rows(std::span<const AccountId> account_ids, std::size_t engine_count);
  ApiResult<LedgerCopy> fetch_shard_ledgers(std::uint32_t shard, Sequence min_sequence,
                                            bool accepts_stored_copy);
  enum class Progress : std::uint8_t { kNone, kPartial, kComplete };

  /// Returns false to have the page requested again.
  using ExposurePageHandler = std::function<bool(NodeId source, const ExposureReply&, Bytes rows)>;

  /// Requests each gateway's or engine's accounts by pages. Returns those that stopped answering.
  std::vector<NodeId> fetch_exposure_pages(
      const std::map<NodeId, std::span<const AccountId>>& account_ids,
      const ExposurePageHandler& on_page);
  void send_to_sequencers(MessageKind kind, Bytes request, Bytes body = {});
  /// Alternates between `poll` and `on_datagram` until one of them sets `progress_` to kComplete.
  ApiResult<> run_exchange(const char* source_name, const std::function<void(MonotonicTime)>& poll,
                           MessageKind reply_kind,
                           const std::function<void(const Datagram&, MonotonicTime)>& on_datagram);

  std::unique_ptr<ToolEndpoint> endpoint_;
  Metrics metrics_;
  NodeContext context_;
  ReplicaSelector selector_;
  std::function<bool()> is_cancelled_;
  MonotonicTime cancellation_check_time_;
  Progress progress_{};
  std::size_t service_copy_index_ = 0;  // Of the account service that answered last.
  std::uint64_t last_tag_;
};

}  // namespace kestrel::admin
