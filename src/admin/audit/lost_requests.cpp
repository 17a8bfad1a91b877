#include "admin/audit/lost_requests.h"

#include <algorithm>

#include "admin/queries/account_history.h"

namespace kestrel::admin {

std::optional<std::string> LostRequests::find_firm(const std::string& request_id,
                                                   std::span<const AdminRequest> batch) const {
  const std::lock_guard lock{mutex_};
  for (auto [entry, end] = entries_.equal_range(request_id); entry != end; ++entry) {
    const RequestKey key = make_request_key(request_id, entry->second.firm_name);
    if (compute_batch_hash(key.id, batch) == entry->second.request_hash) {
      return entry->second.firm_name;
    }
  }
  return std::nullopt;
}

bool LostRequests::check_is_current(MonotonicTime time) {
  const std::lock_guard lock{mutex_};
  if (genesis_.generation == 0 || read_time_ >= time) {
    return true;
  }
  queried_time_ = std::max(queried_time_, time);
  condition_.notify_one();
  return false;
}

void LostRequests::add_record(const Json& record) {
  const auto has_text = [&](const char* key) {
    return record.contains(key) && record[key].is_string();
  };
  if (has_text("operator_firm") && has_text("request_id") && record.contains("request_hash") &&
      record.at("sequence").is_number_unsigned() &&
      is_void_sequence(genesis_, record["sequence"].get<Sequence>())) {
    const std::lock_guard lock{mutex_};
    entries_.emplace(record["request_id"], Entry{record["operator_firm"], record["request_hash"]});
  }
}

void LostRequests::set_read_time(MonotonicTime time) {
  const std::lock_guard lock{mutex_};
  read_time_ = time;
}

void LostRequests::wait_for_query(const std::stop_token& stop_token, Duration timeout) {
  std::unique_lock lock{mutex_};
  condition_.wait_for(lock, stop_token, timeout, [this] { return queried_time_ > read_time_; });
}

}  // namespace kestrel::admin
