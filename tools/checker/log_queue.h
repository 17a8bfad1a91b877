#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <vector>

#include "checker/log_batch.h"

namespace kestrel::history {

/// Passes batches from one producer thread to one consumer thread. The producer bounds its size.
/// The consumer neither locks nor frees memory, so a preempted producer cannot block it.
class LogQueue {
 public:
  [[nodiscard]] std::size_t get_size() const { return push_count_ - remove_count_; }
  /// Counts the batches that have been pushed, and those that will be.
  [[nodiscard]] std::size_t get_announced_count() const {
    return std::max(push_count_.load(), announced_count_.load());
  }
  /// Promises a later push_batch. One thread calls it, while no unannounced batch is pushed.
  void announce_batch() { announced_count_ = get_announced_count() + 1; }

  /// Called by the producer.
  void push_batch(const LogBatch& batch) {
    Node& node = allocate_node();
    node.batch = batch;
    linked_nodes_.back()->next = &node;
    linked_nodes_.push_back(&node);
    ++push_count_;
  }

  // Called by the consumer, if the queue is not empty.
  [[nodiscard]] const LogBatch& get_oldest_batch() const { return consumed_node_->next->batch; }
  void remove_oldest_batch() {
    consumed_node_ = consumed_node_->next;
    ++remove_count_;
  }

 private:
  struct Node {
    LogBatch batch;
    Node* next = nullptr;
  };

  Node& allocate_node() {
    for (const std::size_t size = get_size(); linked_nodes_.size() > size + 1;) {
      free_nodes_.push_back(linked_nodes_.front());
      linked_nodes_.pop_front();
    }
    if (free_nodes_.empty()) {
      return nodes_.emplace_back();
    }
    Node& node = *free_nodes_.back();
    free_nodes_.pop_back();
    return node;
  }

  std::deque<Node> nodes_ = std::deque<Node>(1);
  std::deque<Node*> linked_nodes_{&nodes_.front()};  // Ends with consumed_node_ and all after it.
  std::vector<Node*> free_nodes_;
  alignas(64) std::atomic<std::size_t> push_count_{0};
  std::atomic<std::size_t> announced_count_{0};
  alignas(64) std::atomic<std::size_t> remove_count_{0};
  const Node* consumed_node_ = &nodes_.front();  // Precedes the oldest batch.
};

}  // namespace kestrel::history
