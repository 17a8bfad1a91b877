#pragma once

#include <future>

#include "admin/api/api_result.h"
#include "config/deployment.h"
#include "wire/order_record.h"

namespace kestrel::admin {

/// Reads one engine's order record from whichever of its replicas has it. Every method blocks.
class EngineRecord {
 public:
  using EventPage = RecordBody<RecordPage, OrderEvent>;

  EngineRecord(const Deployment& deployment, EngineId engine_id, std::uint8_t replica_index = 0)
      : deployment_{deployment}, engine_id_{engine_id}, replica_index_{replica_index} {}

  /// Returns an index that covers every entry that was committed before this call. Selects a
  /// replica that is off the order path.
  [[nodiscard]] ApiResult<std::uint64_t> fetch_current_index();
  /// Returns once the sequencer has committed every trade that the engine made before this call.
  [[nodiscard]] ApiResult<> wait_for_sequenced_trades();
  /// Only selects such a replica, if one serves.
  void select_replica() { select_standby(fetch_statuses(/*should_confirm_leader=*/false)); }
  /// Returns the index that a serving replica can read now, which may lag by a sync.
  [[nodiscard]] ApiResult<std::uint64_t> fetch_readable_index();

  /// The page is kMissing only if every replica has said so. It then has the shortest gap.
  [[nodiscard]] ApiResult<EventPage> fetch_page(const std::string& target, RecordQuery query,
                                                const std::vector<AccountId>& account_ids,
                                                Duration timeout = kQueryTimeout);

  /// A non-empty `body` makes it a POST.
  template <WireValue Header, WireValue Row>
  [[nodiscard]] Result<RecordBody<Header, Row>> call_replica(
      std::uint8_t replica_index, const std::string& target, const std::string& body = {},
      Duration timeout = kQueryTimeout) const {
    const auto reply = send_request(replica_index, target, body, timeout);
    KESTREL_RETURN_IF_ERROR(reply);
    auto decoded = decode_record_body<Header, Row>(*reply);
    if (!decoded) {
      return make_error("{} returned a malformed body of {} bytes", target, reply->size());
    }
    return std::move(*decoded);
  }

  [[nodiscard]] NodeId get_node_id(std::uint8_t replica_index) const {
    return get_replica(make_engine_node(engine_id_), replica_index);
  }
  /// Of the replica that answered last.
  [[nodiscard]] std::uint8_t get_replica_index() const { return replica_index_; }

 private:
  static constexpr Duration kQueryTimeout = 3s;

  using Statuses = std::array<std::optional<RecordStatus>, kReplicaCount>;

  [[nodiscard]] Result<std::string> send_request(std::uint8_t replica_index,
                                                 const std::string& target, const std::string& body,
                                                 Duration timeout) const;
  [[nodiscard]] std::optional<RecordStatus> fetch_status(std::uint8_t replica_index,
                                                         bool should_confirm_leader) const;
  [[nodiscard]] Statuses fetch_statuses(bool should_confirm_leader) const;
  void select_standby(const Statuses& statuses);

  const Deployment& deployment_;
  EngineId engine_id_;
  std::uint8_t replica_index_;
};

/// Returns `function(index)` for each index below `count`. The calls run in parallel.
auto map_in_parallel(std::size_t count, auto function) {
  using Value = decltype(function(count));
  std::vector<std::future<Value>> futures;
  futures.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    futures.push_back(std::async(std::launch::async, function, index));
  }
  std::vector<Value> values;
  values.reserve(count);
  for (std::future<Value>& future : futures) {
    values.push_back(future.get());
  }
  return values;
}

}  // namespace kestrel::admin
