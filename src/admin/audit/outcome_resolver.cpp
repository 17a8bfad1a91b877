#include "admin/audit/outcome_resolver.h"

#include <sstream>

namespace kestrel::admin {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kMaxLookupInterval = 60s;
/// After this long, an attempt without a second record has lost its process.
constexpr Duration kMaxAttemptDuration = 2 * AdminNode::kSubmitTimeout;
constexpr std::size_t kMaxLookupCount = 128;  // At once.

}  // namespace

void OutcomeResolver::start_thread() {
  thread_ = std::jthread{[this](const std::stop_token& stop_token) {
    LostRequests& lost_requests = cluster_.get_lost_requests();
    while (!stop_token.stop_requested()) {
      const MonotonicTime start_time = read_clocks().monotonic;
      read_new_lines(stop_token);
      if (!stop_token.stop_requested()) {
        lost_requests.set_read_time(start_time);
      }
      resolve_due_attempts();
      lost_requests.wait_for_query(stop_token, kPollInterval);
    }
  }};
}

void OutcomeResolver::read_new_lines(const std::stop_token& stop_token) {
  for (const auto& [file_name, size] : audit_.get_store().get_file_sizes()) {
    std::uint64_t& offset = read_sizes_[file_name];
    while (offset < size && !stop_token.stop_requested()) {
      const auto lines = audit_.get_store().read_lines(file_name, offset);
      if (!lines) {
        break;  // Until AuditMirror has repaired the file.
      }
      offset += lines->size();
      std::istringstream stream{*lines};
      for (std::string line; std::getline(stream, line);) {
        read_record(file_name, Json::parse(line));
      }
    }
  }
}

void OutcomeResolver::read_record(const std::string& file_name, Json record) {
  const auto identity = find_attempt_identity(record);
  if (!identity) {
    return;
  }
  cluster_.get_lost_requests().add_record(record);
  const AttemptKey key{identity->request.request_id, identity->attempt_id};
  if (record["outcome"] != "unknown") {
    if (open_attempts_.erase(key) == 0) {
      resolved_keys_.insert(key);
    }
  } else if (!resolved_keys_.contains(key)) {
    const bool has_ended =
        !record["error"].is_null() || (file_name != audit_.get_store().get_own_file_name() &&
                                       file_name.find(file_name_part_) != std::string::npos);
    const MonotonicTime now = read_clocks().monotonic;
    open_attempts_.insert_or_assign(key, OpenAttempt{std::move(record), *identity, now,
                                                     has_ended ? now : now + kMaxAttemptDuration});
  }
}

void OutcomeResolver::resolve_due_attempts() {
  const MonotonicTime now = read_clocks().monotonic;
  std::vector<AttemptKey> keys;
  std::vector<OutcomeRequest> requests;
  for (auto& [key, attempt] : open_attempts_) {
    if (attempt.lookup_time <= now && keys.size() < kMaxLookupCount) {
      attempt.lookup_time = now + std::min((now - attempt.read_time) / 4, kMaxLookupInterval);
      keys.push_back(key);
      requests.push_back(attempt.identity.request);
    }
  }
  if (keys.empty() || !audit_.check_local_disk()) {
    return;
  }
  const auto reader = cluster_.acquire_reader();
  if (!reader) {
    return;
  }
  const auto outcomes = (*reader)->fetch_outcomes(requests);
  for (const AttemptKey& key : keys) {
    // An appended outcome closes its attempt when it is read.
    if (const auto outcome = outcomes.find(key.first);
        outcome != outcomes.end() && !append_outcome(open_attempts_.at(key), outcome->second)) {
      open_attempts_.erase(key);
    }
  }
}

bool OutcomeResolver::append_outcome(const OpenAttempt& attempt, const CompletedRequest& outcome) {
  Json record = attempt.record;
  if (!add_stored_outcome(record, outcome)) {
    return false;
  }
  audit_.append_record(audit_.get_store().allocate_number(), std::move(record));
  return true;
}

}  // namespace kestrel::admin
