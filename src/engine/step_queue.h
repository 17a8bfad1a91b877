#pragma once

#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

namespace kestrel {

/// The remaining work of a long command, which runs in slices of `slice_size` units. A unit is one
/// request or one match. No result may depend on where slices end. Output may be sent between any
/// two calls of a step, and must not be changed afterwards.
class StepQueue {
 public:
  /// Handles one order or account. Returns whether the step has finished.
  using Step = std::function<bool()>;

  static constexpr std::int32_t kDefaultSliceSize = 128;

  /// `slice_size` is positive.
  void set_slice_size(std::int32_t slice_size) { slice_size_ = slice_size; }
  void start_slice() { unit_count_ = slice_size_; }
  /// For work outside a step. Returns false if the slice is used up.
  [[nodiscard]] bool try_spend_unit() { return unit_count_-- > 0; }

  /// Adds a part of the current work. Parts run in order, before anything that was queued earlier.
  void add_step(Step step) { added_steps_.push_back(std::move(step)); }
  void add_action(auto action) {
    add_step([action] {
      action();
      return true;
    });
  }
  /// Runs `step` at once, and adds it as a step only if it outlasts the slice.
  void run_step(auto step) {
    while (!step()) {
      if (!try_spend_unit()) {
        return add_step(std::move(step));
      }
    }
  }
  [[nodiscard]] bool has_added_steps() const { return !added_steps_.empty(); }

  /// Valid between slices.
  [[nodiscard]] bool has_queued_steps() const { return !stack_.empty(); }

  void run_slice() {
    push_added_steps();
    while (!stack_.empty() && unit_count_ > 0) {
      unit_count_ -= kUnitsPerCall;
      if (stack_.back()()) {
        stack_.pop_back();
      }
      push_added_steps();
    }
  }

  void clear() { stack_.clear(); }

 private:
  static constexpr std::int32_t kUnitsPerCall = 4;  // A step usually waits for cache misses.

  void push_added_steps() {
    for (; !added_steps_.empty(); added_steps_.pop_back()) {
      stack_.push_back(std::move(added_steps_.back()));
    }
  }

  std::int32_t slice_size_ = kDefaultSliceSize;
  std::int32_t unit_count_ = 0;  // Left in this slice.
  std::vector<Step> stack_;      // The last one runs next.
  std::vector<Step> added_steps_;
};

}  // namespace kestrel
