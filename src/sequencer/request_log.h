#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "core/snapshot_vector.h"
#include "wire/sequencer_messages.h"

namespace kestrel {

/// The outcome of every administrative request, so that none applies twice, and no delayed copy
/// applies after the requester has been told of a refusal.
class RequestLog {
 public:
  void add_request(const CompletedRequest& request) {
    indexes_.emplace(request.request_id, requests_.size());
    requests_.push_back(request);
  }

  [[nodiscard]] const CompletedRequest* find_request(RequestId request_id) const {
    const auto entry = indexes_.find(request_id);
    return entry == indexes_.end() ? nullptr : &requests_[entry->second];
  }

  [[nodiscard]] auto get_requests() const { return requests_.get_view(); }

  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, requests_); }

  void load_state(Bytes& checkpoint) {
    load_field(checkpoint, requests_);
    indexes_.clear();
    for (std::size_t index = 0; index < requests_.size(); ++index) {
      indexes_.emplace(requests_[index].request_id, index);
    }
  }

 private:
  SnapshotVector<CompletedRequest> requests_;
  boost::unordered_flat_map<RequestId, std::size_t> indexes_;
};

}  // namespace kestrel
