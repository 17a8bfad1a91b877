#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "admin/actions/request_id.h"
#include "admin/event_json.h"
#include "core/reference_data.h"

namespace kestrel::admin {

/// The actions of firms' operators that the audit record has and a new generation has voided. The
/// venue repeats them with their request ids. Each such repeat must use the firm's id, or the
/// firm's own retry would apply the action again. Thread-safe.
class LostRequests {
 public:
  explicit LostRequests(const Genesis& genesis) : genesis_{genesis} {}

  /// Returns the firm's name if `batch` under `request_id` is one of these actions.
  [[nodiscard]] std::optional<std::string> find_firm(const std::string& request_id,
                                                     std::span<const AdminRequest> batch) const;
  /// Returns whether this has every record that the node had at `time`. If not, ends
  /// wait_for_query.
  [[nodiscard]] bool check_is_current(MonotonicTime time);

  // For the thread that reads the audit record.

  /// Ignores the record of any other attempt.
  void add_record(const Json& record);
  /// Every record that the node had at `time` has been added.
  void set_read_time(MonotonicTime time);
  void wait_for_query(const std::stop_token& stop_token, Duration timeout);

 private:
  struct Entry {
    std::string firm_name;
    std::uint64_t request_hash = 0;
  };

  const Genesis& genesis_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any condition_;
  std::multimap<std::string, Entry> entries_;  // By request id.
  MonotonicTime read_time_;
  MonotonicTime queried_time_;
};

}  // namespace kestrel::admin
