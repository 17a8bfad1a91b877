#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "gateway/client_messages.h"
#include "gateway/risk/release_bound.h"

namespace kestrel::gateway {

/// One account's Mass Cancels that have unanswered requests at engines. A held Mass Cancel can
/// reach the engines at different times, so requests may be added before its answer is requested.
class MassCancelTable {
 public:
  /// The client's Mass Cancel that has become due for its only answer.
  struct Answer {
    ClientRequest request;
    bool is_of_previous_day = false;
  };

  /// Records a request to `engine_id` for the Mass Cancel `order_id`. Returns its number, never 0.
  [[nodiscard]] std::uint32_t add_request(OrderId order_id, EngineId engine_id,
                                          RequestPosition position);
  /// The Mass Cancel has sent its last request. Returns false if none is unanswered; otherwise
  /// remove_request returns `answer` later.
  [[nodiscard]] bool defer_answer(const Answer& answer);
  /// Returns the deferred answer at the first reject, or else with the last request.
  [[nodiscard]] std::optional<Answer> remove_request(EngineId engine_id, std::uint32_t number,
                                                     bool is_rejected);
  /// Returns the position of the oldest request at `engine_id`, which is the one that cancels now.
  [[nodiscard]] std::optional<RequestPosition> find_oldest_position(EngineId engine_id) const;
  /// Returns the number of deferred answers that were not yet marked.
  [[nodiscard]] std::uint32_t mark_previous_day();

 private:
  struct MassCancel {
    std::uint32_t unanswered_count = 0;
    bool has_last_request = false;
    std::optional<Answer> answer;  // Until it is returned.
  };
  /// An id can recur on the next day.
  using MassCancels = std::multimap<OrderId, MassCancel>;

  struct Request {
    MassCancels::iterator mass_cancel;
    RequestPosition position = 0;
  };

  [[nodiscard]] MassCancels::iterator find_incomplete_mass_cancel(OrderId order_id);

  MassCancels mass_cancels_;
  std::map<std::pair<EngineId, std::uint32_t>, Request> requests_;
  std::uint32_t last_number_ = 0;  // Restarts whenever `requests_` is empty.
};

}  // namespace kestrel::gateway
