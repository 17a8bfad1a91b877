#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <utility>

#include "channel/channel_client.h"
#include "gateway/orders/label_table.h"
#include "gateway/risk/release_bound.h"
#include "gateway/scheduling/request_window.h"
#include "wire/order_messages.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {

using EngineSet = std::bitset<kMaxEngineCount>;

/// What a gateway remembers of a request until its engine has answered it.
struct PendingRequest {
  Usage max_release;
  Epoch epoch{};
  RequestPosition position = 0;
  OrderId taker_order_id{};              // Set if the request's order may execute on arrival.
  std::uint32_t mass_cancel_number = 0;  // See MassCancelTable; 0 for another request.
  bool may_cancel_orders = false;        // Other than its own, so `max_release` is no bound.
  bool is_barrier = false;               // See OrderTracker::send_barriers.
  bool is_broadcast = false;             // See OrderTracker::send_unrestated_reduction.
  bool is_buy = false;                   // Set for an Enter or Replace, whose refusal has no side.
  bool is_rename = false;                // See kRenameQuantity.
  bool reuses_surplus = false;           // See Reservation.
};

/// The outbox to one engine. It stamps requests, and pairs them with their answers, which an engine
/// gives in order, apart from the end of a paged mass cancel.
class EngineLink {
 public:
  EngineLink(const NodeContext& context, const ClockReading& now, EngineId engine_id,
             LabelTable& labels)
      : stall_timeout_{2 * context.config.replication.leader_timeout + kStallMargin},
        now_{now},
        labels_{labels},
        channel_{context, make_engine_node(engine_id)} {}

  void send_request(const OrderTracker* tracker, const auto& request,
                    const PendingRequest& pending) {
    if (!is_stamp_queued_) [[unlikely]] {
      is_stamp_queued_ = true;
      channel_.send_message(stamp_);
    }
    if (!labels_.is_empty()) [[unlikely]] {
      send_label(tracker, request.type, request.order_id);
    }
    channel_.send_message(request);
    answer_time_ = pending_requests_.empty() ? now_.monotonic : answer_time_;
    push_and_grow(pending_requests_, pending);
    prefetch_line(&pending_requests_.back() + 2);
    prefetch_line(&pending_requests_.back() + 3);
    window_.on_request_sent(pending_requests_.size(), now_.monotonic);
  }

  /// Sends the reduction of an order that the engine has restated from a day that the stream has
  /// yet to reach. The engine would refuse it under the usual stamp, as a request of the previous
  /// day.
  void send_ahead_of_stream(const OrderTracker* tracker, const auto& request,
                            const PendingRequest& pending) {
    const Sequence sequence = stamp_.sequence;
    set_stamp_sequence(Sequence{UINT64_MAX});
    send_request(tracker, request, pending);
    set_stamp_sequence(sequence);
  }

  void request_order_id(const OrderIdRequest& request) { channel_.send_message(request); }
  void send_rate_limit_update(const RateLimitUpdate& update) { channel_.send_message(update); }

  /// Returns whether the engine is known to have started day `day_number`. If not, it is asked
  /// until it has.
  bool confirm_day(std::uint32_t day_number) {
    if (day_number > expected_day_number_) [[unlikely]] {
      expected_day_number_ = day_number;
      day_request_time_ = now_.monotonic;
      day_deadline_ = now_.monotonic + stall_timeout_;
    }
    return day_number_ >= day_number;
  }
  [[nodiscard]] bool is_day_overdue() const { return now_.monotonic >= day_deadline_; }
  void on_day_reply(std::uint32_t day_number) {
    day_number_ = day_number;
    day_request_time_ = now_.monotonic + (is_day_overdue() ? kDayRequestInterval : Duration{});
  }

  /// Asks which logins have changed above `sequence`, unless such a request is unanswered.
  void request_credential_changes(Sequence sequence) {
    if (!credential_request_time_) {
      credential_request_time_ = now_.monotonic;
      channel_.send_message(CredentialRequest{.sequence = sequence});
    }
  }
  void on_credential_reply(const CredentialReply& reply) {
    answered_credential_request_time_ = std::exchange(credential_request_time_, std::nullopt);
    changed_credential_classes_ = reply.changed_classes;
  }
  /// Returns whether the engine has a change of `username` that the gateway lacks, or std::nullopt
  /// if it has answered no request since `time`.
  [[nodiscard]] std::optional<bool> find_credential_change(const Username& username,
                                                           MonotonicTime time) const {
    if (answered_credential_request_time_ < time) {
      return std::nullopt;
    }
    return changed_credential_classes_[CredentialSequences::get_index(username)];
  }

  /// An engine restates the account's whole book for each fence. So if it `may_wait`, a fence waits
  /// for the answer to the account's previous one, and a later fence replaces it meanwhile.
  void send_fence(const FenceRequest& request, bool may_wait) {
    Fences& fences = fences_[request.account_id];
    fences.waiting = request;
    if (!may_wait || fences.unanswered_count == 0) {
      send_waiting_fence(request.account_id);
    }
  }

  [[nodiscard]] std::size_t count_fencing_accounts() const { return fences_.size(); }
  [[nodiscard]] bool has_waiting_fence(AccountId account_id) const {
    const auto entry = fences_.find(account_id);
    return entry != fences_.end() && entry->second.waiting;
  }

  void send_waiting_fence(AccountId account_id) {
    const auto entry = fences_.find(account_id);
    if (entry != fences_.end() && entry->second.waiting) {
      channel_.send_message(*entry->second.waiting);
      entry->second = {entry->second.unanswered_count + 1};
    }
  }

  void on_fence_reply(const FenceReply& reply) {
    day_number_ = reply.day_number;
    on_fence_answered(reply.account_id);
  }

  void on_fence_answered(AccountId account_id) {
    const auto entry = fences_.find(account_id);
    if (entry == fences_.end() || --entry->second.unanswered_count > 0) {
      return;
    }
    if (entry->second.waiting) {
      send_waiting_fence(account_id);
    } else {
      fences_.erase(entry);
    }
  }

  void on_entry_stamp(const EntryStamp& stamp) { entry_time_ = stamp.time; }
  /// Returns the time of the log entry whose output is being read.
  [[nodiscard]] WallTime get_entry_time() const { return entry_time_; }

  /// Returns the request that `response` completes, if any.
  [[nodiscard]] std::optional<PendingRequest> take_pending_request(const OrderResponse& response) {
    if (response.completed_request == MessageType::kFenceRequest) [[unlikely]] {
      on_fence_answered(response.account_id);
      return std::nullopt;
    }
    if (response.completed_request == MessageType::kMassCancelRequest &&
        response.outcome == Outcome::kIgnored && response.code != 0) [[unlikely]] {
      return on_mass_cancel_progress(response);
    }
    if (pending_requests_.empty()) {
      answer_time_ = now_.monotonic;  // A started mass cancel advances.
      return std::nullopt;
    }
    return response.completed_request == MessageType{} ? std::nullopt
                                                       : std::optional{pop_pending_request()};
  }

  /// The checks of all later requests reflect the stream through `sequence`.
  void set_stamp_sequence(Sequence sequence) {
    is_stamp_queued_ &= sequence == stamp_.sequence;
    stamp_.sequence = sequence;
  }

  [[nodiscard]] ChannelClient::Delivery on_datagram(const Datagram& datagram, MonotonicTime now) {
    const ChannelClient::Delivery delivery = channel_.on_datagram(datagram, now);
    if (delivery.is_reset) [[unlikely]] {
      pending_requests_.clear();
      started_mass_cancels_.clear();
      window_ = {};
      fences_.clear();
      day_request_time_ = now;
      credential_request_time_.reset();
      is_stamp_queued_ = false;
    }
    const LogTime log_time = channel_.get_log_time();
    if (log_time < stamp_.log_time || log_time >= stamp_.log_time + kStampResolution) [[unlikely]] {
      stamp_.log_time = log_time - log_time.time_since_epoch() % kStampResolution;
      is_stamp_queued_ = false;
    }
    return delivery;
  }

  void flush(ClockReading now) {
    if (day_number_ < expected_day_number_ && now.monotonic >= day_request_time_) [[unlikely]] {
      day_request_time_ = MonotonicTime::max();
      channel_.send_message(DayRequest{});
    }
    channel_.on_poll(now);
  }

  [[nodiscard]] Duration get_stall_timeout() const { return stall_timeout_; }
  /// Returns whether the engine has answered nothing for `stall_timeout_`. A request is pending.
  [[nodiscard]] bool is_stalled() const { return now_.monotonic - answer_time_ >= stall_timeout_; }

  /// Returns whether a new order gets kOverloaded, if its session has `pending_count` requests at
  /// this engine. Sessions that did not cause the backlog are refused only at a far higher limit.
  [[nodiscard]] bool must_refuse_order(std::uint32_t pending_count) const {
    return is_overloaded() && (pending_count > RequestWindow::kMinSize ||
                               channel_.get_unconfirmed_bytes() > 8 * kMaxBacklogBytes);
  }
  [[nodiscard]] bool is_overloaded() const {
    return channel_.get_unconfirmed_bytes() > kMaxBacklogBytes || channel_.is_overloaded();
  }
  [[nodiscard]] const RequestWindow& get_window() const { return window_; }
  [[nodiscard]] const ChannelClient& get_channel() const { return channel_; }

 private:
  static constexpr std::size_t kMaxBacklogBytes = 3 << 20;
  static constexpr Duration kStallMargin = 150ms;
  static constexpr Duration kDayRequestInterval = 5ms;  // Once the day is overdue.

  struct Fences {
    std::uint32_t unanswered_count = 0;
    std::optional<FenceRequest> waiting;
  };

  [[gnu::noinline]] void send_label(const OrderTracker* tracker, MessageType type,
                                    OrderId order_id) {
    const bool is_for_cancel =
        type == MessageType::kCancelRequest || type == MessageType::kModifyRequest;
    if (const auto label = labels_.take_label(tracker, order_id, is_for_cancel)) {
      channel_.send_message(*label);
    }
  }

  PendingRequest pop_pending_request() {
    const PendingRequest pending = pending_requests_.front();
    pending_requests_.pop_front();
    answer_time_ = now_.monotonic;
    window_.on_request_answered(now_.monotonic);
    return pending;
  }

  [[gnu::noinline]] std::optional<PendingRequest> on_mass_cancel_progress(
      const OrderResponse& response) {
    if (response.code == to_underlying(MassCancelProgress::kStarted)) {
      started_mass_cancels_.emplace(response.account_id, pop_pending_request());
      return std::nullopt;
    }
    const auto [first, last] = started_mass_cancels_.equal_range(response.account_id);
    KESTREL_ASSERT(first != last, "account {} has no started mass cancel", response.account_id);
    return started_mass_cancels_.extract(first).mapped();
  }

  bool is_stamp_queued_ = false;
  std::uint32_t day_number_ = 0;  // That the engine has reported.
  std::uint32_t expected_day_number_ = 0;
  MonotonicTime day_request_time_;  // Of the next; the maximum while one is unanswered.
  MonotonicTime day_deadline_;
  MonotonicTime answer_time_;  // Or that of the oldest pending request, if it is later.
  /// Longer than a leader change. After it, orders for other engines no longer wait for this one.
  Duration stall_timeout_;
  Stamp stamp_;
  WallTime entry_time_;
  const ClockReading& now_;
  LabelTable& labels_;
  RequestWindow window_;
  boost::circular_buffer<PendingRequest> pending_requests_{256};
  ChannelClient channel_;
  boost::unordered_flat_map<AccountId, Fences> fences_;
  std::multimap<AccountId, PendingRequest> started_mass_cancels_;  // See MassCancelProgress.
  std::optional<MonotonicTime> credential_request_time_;           // Of the unanswered one.
  std::optional<MonotonicTime> answered_credential_request_time_;
  std::bitset<CredentialSequences::kClassCount> changed_credential_classes_;  // In that answer.
};

}  // namespace kestrel::gateway
