#pragma once

#include <cstdint>
#include <deque>

namespace kestrel::fix {

/// Finds the first MsgSeqNum from which the client may lack reports. A report counts as delivered
/// once the client's TCP has acknowledged it and every earlier one.
class DeliveryTracker {
 public:
  /// The reports from `first_number` to `last_number` are stored, and follow all earlier ones.
  void add_reports(int first_number, int last_number) {
    first_number_ = first_number_ == 0 ? first_number : first_number_;
    last_number_ = last_number;
  }

  /// The connection's first `byte_count` bytes complete the messages before `next_number`.
  void add_checkpoint(std::uint64_t byte_count, int next_number) {
    const int covered_number = checkpoints_.empty() ? first_number_ : checkpoints_.back().number;
    if (first_number_ != 0 && covered_number <= last_number_ && covered_number < next_number) {
      checkpoints_.push_back({byte_count, next_number});
    }
  }

  void acknowledge_bytes(std::uint64_t byte_count) {
    for (; has_checkpoints() && checkpoints_.front().byte_count <= byte_count;
         checkpoints_.pop_front()) {
      const int number = checkpoints_.front().number;
      first_number_ = number > last_number_ ? 0 : number;
    }
  }

  /// Returns 0 if every report is delivered.
  [[nodiscard]] int get_first_undelivered_number() const { return first_number_; }
  /// Returns whether the connection's output has reports that await their acknowledgment.
  [[nodiscard]] bool has_checkpoints() const { return !checkpoints_.empty(); }

 private:
  struct Checkpoint {
    std::uint64_t byte_count = 0;
    int number = 0;
  };

  std::deque<Checkpoint> checkpoints_;
  int first_number_ = 0;
  int last_number_ = 0;
};

}  // namespace kestrel::fix
