#pragma once

#include <map>

#include "gateway/queries/account_queries.h"
#include "wire/sequencer_messages.h"

namespace kestrel::gateway {

/// Finds the highest order id of each account that has moved before its session got kFenced. A
/// plain session needs it to tell a new order, which it rejects, from the resend of a live one.
///
/// An engine's reply counts only if that engine has the account's current epoch, because until then
/// it can still accept an earlier session's orders. If MarketDay::lacks_inherited_order_ids, the
/// earlier generations' executions are then read from the journal.
class OrderIdLookups {
 public:
  OrderIdLookups(const AccountContext& context, ChannelClient& sequencer, StreamSubscriber& stream,
                 AccountQueries& queries)
      : context_{context}, sequencer_{sequencer}, stream_{stream}, queries_{queries} {}

  /// `account` has moved. Does nothing if it needs no lookup, or has one.
  void start_lookup(const Account& account);
  /// Must precede the destruction of `account`.
  void cancel_lookup(const Account& account);

  /// Ignores the replies to Ownership's requests.
  void on_acquire_reply(const AcquireReply& reply, const EngineScope& scope);
  void on_engine_reply(const OrderIdReply& reply);
  /// Ignores the pages of AccountQueries' replays.
  void on_execution_page(std::uint64_t tag, EventSpan reports, ReplayStatus status);
  void on_sequencer_reset();
  void on_engine_reset();

  void run_timers();
  [[nodiscard]] bool has_timers() const { return !lookups_.empty(); }

 private:
  struct Lookup {
    const Account* account = nullptr;
    Epoch min_epoch{};        // 0 until the sequencer has replied.
    EngineScope scope;        // Of that reply. No other engine has an id of its day.
    MonotonicTime send_time;  // Of the next request; the maximum while one is unanswered.
    // Of the newest requests to the engines.
    std::uint32_t day_number = 0;
    std::size_t unanswered_count = 0;
    bool has_stale_reply = false;
    OrderId highest_order_id{};
  };

  void send_requests(std::uint64_t tag, Lookup& lookup);
  /// Reports the result, or schedules a retry if it is stale.
  void finish_lookup(Lookup& lookup, bool is_lower_bound);

  const AccountContext& context_;
  ChannelClient& sequencer_;
  StreamSubscriber& stream_;
  AccountQueries& queries_;
  std::uint64_t last_tag_ = UINT64_MAX / 2;  // Above those of Ownership and AccountQueries.
  std::map<std::uint64_t, Lookup> lookups_;  // By tag.
  boost::unordered_flat_map<const Account*, std::uint64_t> tags_;
};

}  // namespace kestrel::gateway
