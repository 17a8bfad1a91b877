#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "channel/channel_format.h"
#include "core/bytes.h"

namespace kestrel {

/// Remembers when the messages that wait for a paced send were committed and applied. Wherever
/// precision is lost the time becomes later, so accept latency is never understated.
class CommitTimeLog {
 public:
  static constexpr std::size_t kMaxMarkCount = 128;

  /// The messages below `end_offset` that have no earlier record existed at `time`.
  void record_time(std::uint64_t end_offset, WallTime time) {
    if (!records_.empty() && records_.back().end_offset == end_offset) {
      return;
    }
    if (records_.size() == kMaxMarkCount) {
      records_.pop_back();
    }
    records_.push_back({end_offset, time});
  }

  /// Appends at most `max_count` marks for the datagram of `header`, and returns their count.
  std::uint8_t append_marks(ByteBuffer& buffer, const ChannelDatagramHeader& header,
                            std::size_t max_count) const {
    std::uint8_t count = 0;
    for (const auto& [end_offset, time] : records_) {
      if (end_offset > header.segment.offset && count < max_count) {
        const auto age_ns =
            std::clamp<std::int64_t>((header.send_time - time).count(), 0, UINT32_MAX);
        append_value(buffer,
                     CommitMark{static_cast<std::uint32_t>(end_offset - header.segment.offset),
                                static_cast<std::uint32_t>(age_ns)});
        ++count;
      }
    }
    return count;
  }

  void clear() { records_.clear(); }

 private:
  struct Record {
    std::uint64_t end_offset = 0;
    WallTime time;
  };

  boost::container::static_vector<Record, kMaxMarkCount> records_;
};

/// Gives the commit time of each message of one received datagram.
class CommitTimeReader {
 public:
  CommitTimeReader() = default;
  explicit CommitTimeReader(const ChannelDatagram& datagram)
      : send_time_{datagram.header.send_time},
        marks_{datagram.marks},
        first_message_{datagram.messages.data()} {}

  /// `message` points into the datagram, and not before that of the previous call.
  [[nodiscard]] WallTime get_commit_time(Bytes message) {
    for (; !marks_.empty(); marks_ = marks_.subspan(sizeof(CommitMark))) {
      const auto mark = load_value<CommitMark>(marks_);
      if (message.data() - first_message_ < mark.end_offset) {
        return send_time_ - Duration{mark.age_ns};
      }
    }
    return send_time_;
  }

 private:
  WallTime send_time_;
  Bytes marks_;
  const std::byte* first_message_ = nullptr;
};

}  // namespace kestrel
