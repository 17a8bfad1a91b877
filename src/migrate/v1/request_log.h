#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/snapshot_vector.h"
#include "migrate/v1/reference_data.h"
#include "migrate/v1/sequencer_messages.h"

namespace kestrel::v1 {

/// The outcomes of the newest administrative requests, so that none applies twice, and no delayed
/// copy applies after the requester has received a refusal. The id of an older deposit or
/// withdrawal stays in a Bloom filter, which has no false negatives.
class RequestLog {
 public:
  static constexpr std::size_t kCapacity = 100'000;

  explicit RequestLog(const Genesis& genesis);

  /// Evicts the oldest outcome beyond kCapacity.
  void add_request(const CompletedRequest& request);
  /// Returns nullptr for an id that is new or evicted.
  [[nodiscard]] const CompletedRequest* find_request(RequestId request_id) const;
  /// Returns true for every evicted transfer, and for one new id in 40 million after a million of
  /// them.
  [[nodiscard]] bool may_be_expired_transfer(RequestId request_id) const;

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  void add_expired_transfer(RequestId request_id);

  std::uint64_t oldest_index_ = 0;
  SnapshotVector<CompletedRequest> requests_;  // A ring.
  boost::unordered_flat_map<RequestId, std::size_t> indexes_;
  SnapshotVector<std::uint64_t> filter_words_;  // Empty until the first transfer is evicted.
};

}  // namespace kestrel::v1
