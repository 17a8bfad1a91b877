#pragma once

#include <map>

#include "core/serialization.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// The day's broken matches. A break is pending from its order until its engine's report, which
/// gives the request its outcome: a new generation must not inherit that of an unreported break.
class TradeBreaks {
 public:
  /// Bounds the checkpoint, and keeps an account's breaks of one day within a BreakCount.
  static constexpr std::size_t kMaxBreakCount = 30'000;

  [[nodiscard]] RequestStatus check_match(MatchNumber match_number) const {
    if (sequences_.contains(match_number)) {
      return RequestStatus::kAlreadyBroken;
    }
    return sequences_.size() < kMaxBreakCount ? RequestStatus::kOk
                                              : RequestStatus::kCapacityExceeded;
  }

  void add_pending_break(MatchNumber match_number, const CompletedRequest& request) {
    sequences_.emplace(match_number, request.sequence);
    pending_requests_.emplace(match_number, request);
  }
  /// The break of `match_number` is pending. Returns its request.
  [[nodiscard]] CompletedRequest complete_break(MatchNumber match_number) {
    const auto entry = pending_requests_.extract(match_number);
    KESTREL_ASSERT(entry, "no break of match {} is pending", match_number);
    return entry.mapped();
  }
  /// Returns null unless a pending break has the id of `request`.
  [[nodiscard]] const CompletedRequest* find_pending_request(
      const CompletedRequest& request) const {
    for (const auto& [match_number, pending] : pending_requests_) {
      if (pending.request_id == request.request_id &&
          pending.request_id_high == request.request_id_high) {
        return &pending;
      }
    }
    return nullptr;
  }
  [[nodiscard]] bool has_pending_breaks() const { return !pending_requests_.empty(); }

  /// No break is pending.
  void start_day() { sequences_.clear(); }

  [[nodiscard]] bool is_empty() const { return sequences_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const {
    save_fields(checkpoint, sequences_, pending_requests_);
  }
  void load_state(Bytes& checkpoint) { load_fields(checkpoint, sequences_, pending_requests_); }

 private:
  std::map<MatchNumber, Sequence> sequences_;  // Of each kBreakOrdered.
  std::map<MatchNumber, CompletedRequest> pending_requests_;
};

}  // namespace kestrel
