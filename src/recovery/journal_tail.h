#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sequencer/exchange_state.h"
#include "sequencer/request_log.h"

namespace kestrel {

/// The fields are as in CompletedRequest.
struct AuditedRequest {
  RequestId id{};
  std::uint64_t id_high = 0;
  std::optional<std::uint64_t> hash;  // The records of the earliest releases have none.
};

/// The requests of the audit record, by the sequence of each action's outcome.
using AuditedRequests = std::map<Sequence, AuditedRequest>;

/// Applies events that only a trade journal has, in whole commands. A journal can end at any event,
/// and marks neither the end of a command nor, except for transfers, its request id.
class JournalTail {
 public:
  JournalTail(ExchangeState& state, RequestLog& requests, const AuditedRequests& audited_requests)
      : state_{state}, requests_{requests}, audited_requests_{audited_requests} {}

  /// Takes the next event, and holds it until its command is known to be complete.
  void add_event(const StreamEvent& event);

  /// Returns the last sequence of each applied action, or run of actions, whose id is unknown.
  [[nodiscard]] const std::vector<Sequence>& get_unidentified_sequences() const {
    return unidentified_sequences_;
  }

 private:
  void apply_held_events();
  void record_completion(const StreamEvent& completion);
  /// `sequence` is that of the outcome.
  void record_request(const StreamEvent& event, Sequence sequence);

  ExchangeState& state_;
  RequestLog& requests_;
  const AuditedRequests& audited_requests_;
  std::vector<StreamEvent> held_events_;
  std::map<AccountId, StreamEvent> incomplete_events_;  // Unidentified kills and market changes.
  std::vector<Sequence> unidentified_sequences_;
};

}  // namespace kestrel
