#include "client/feed_receiver.h"

#include <algorithm>
#include <charconv>

namespace kestrel {
namespace {

constexpr Duration kRequestTimeout = 30ms;
constexpr Duration kProbeDelay = 1500ms;   // Exceeds the interval of the feed's heartbeats.
constexpr Duration kPollInterval = 100ms;  // Between probes while no live packet arrives.
/// Of the known end, when a reply reaches it without live packets.
constexpr Duration kMaxEndAge = 500ms;
/// No feed reaches it, so the reply is a heartbeat.
constexpr std::uint64_t kEndRequestNumber = INT64_MAX;
constexpr Duration kGapTimeout = 1s;
constexpr Duration kDayEndTimeout = 3s;    // For a day's last messages, once the next has started.
constexpr Duration kSnapshotTimeout = 3s;  // Without input.
constexpr Duration kSnapshotRetryInterval = 50ms;
constexpr std::uint64_t kMaxRequestedCount = 32 * std::uint64_t{kMinPacketCapacity};
constexpr std::uint64_t kMaxGapSize = 500'000;  // About what the default rate limit gives in 1 s.
constexpr std::size_t kMaxBufferedPacketCount = 65'536;

bool has_block_count(Bytes blocks, std::size_t count) {
  for (; count > 0 && !consume_block(blocks).empty(); --count) {
  }
  return count == 0 && blocks.empty();
}

/// A name has the generation, the day and the engine, in 3, 5 and 2 digits.
bool is_next_day(const FeedSession& session, const FeedSession& later_session) {
  const auto parse_name = [](const FeedSession& name) {
    std::uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    return number;
  };
  return session != soup::kBlankSessionName &&
         parse_name(later_session) == parse_name(session) + 100;
}

}  // namespace

FeedReceiver::FeedReceiver(FeedTransport& transport, FeedListener& listener, FeedOptions options)
    : transport_{transport},
      listener_{listener},
      options_{options},
      book_{options.keeps_levels},
      needs_snapshot_{options.uses_snapshots} {}

void FeedReceiver::on_packet(Bytes packet, bool is_reply, MonotonicTime now, Duration age) {
  const auto header = consume_value<MoldHeader>(packet);
  if (!header || header->session < session_) {
    return;
  }
  const std::size_t count = header->count == MoldHeader::kEndOfSession ? 0 : +header->count;
  const std::uint64_t first_number = header->message_number;
  if (!has_block_count(packet, count) || first_number > INT64_MAX) {
    return;
  }
  if (header->session != session_) {
    if ((is_reply || !options_.uses_snapshots) && !has_last_code(itch::SystemCode::kLastMessage) &&
        is_next_day(session_, header->session)) {
      later_session_time_ = later_session_time_.value_or(now);
      return;
    }
    start_session(header->session, now);
  }
  if (first_number + count < next_number_) {
    return;
  }
  hear_time_ = now;
  if (!is_reply || count == 0) {
    arrival_time_ = std::max(arrival_time_, now - age);
  }
  if (!is_reply) {
    live_time_ = now;
  }
  if (next_number_ >= end_number_) {
    progress_time_ = now;
    requested_end_ = 0;
  }
  if (first_number + count >= end_number_) {
    // A reply's messages do not show whether more follow.
    should_probe_ = !is_live(now) && now - age >= arrival_time_ + kMaxEndAge;
  }
  end_number_ = std::max(end_number_, first_number + count);
  if (first_number <= next_number_ && !needs_snapshot_) {
    apply_blocks(first_number, packet, now);
    apply_buffered_packets(now);
  } else if (count > 0) {
    buffered_packets_[first_number].assign(packet.begin(), packet.end());
    if (buffered_packets_.size() > kMaxBufferedPacketCount) {
      buffered_packets_.erase(std::prev(buffered_packets_.end()));
    }
  }
}

void FeedReceiver::start_session(const FeedSession& session, MonotonicTime now) {
  session_ = session;
  later_session_time_.reset();
  arrival_time_ = MonotonicTime::min();
  next_number_ = end_number_ = probe_number_ = 1;
  requested_end_ = 0;
  progress_time_ = now;
  buffered_packets_.clear();
  if (!needs_snapshot_) {
    book_.clear();
    listener_.on_reset(book_);
  }
}

void FeedReceiver::apply_blocks(std::uint64_t first_number, Bytes blocks, MonotonicTime now) {
  for (std::uint64_t number = first_number; !blocks.empty(); ++number) {
    const Bytes message = consume_block(blocks);
    if (number < next_number_) {
      continue;
    }
    if (!book_.apply_message(message)) [[unlikely]] {
      ++contradiction_count_;
      if (options_.uses_snapshots) {
        return require_snapshot();
      }
    }
    ++next_number_;
    progress_time_ = now;
    retry_time_ = now + kRequestTimeout;
    listener_.on_message(book_, number, message);
  }
}

void FeedReceiver::apply_buffered_packets(MonotonicTime now) {
  while (!buffered_packets_.empty() && buffered_packets_.begin()->first <= next_number_) {
    const auto packet = buffered_packets_.extract(buffered_packets_.begin());
    apply_blocks(packet.key(), packet.mapped(), now);
  }
}

/// Forgets the packets so far, so that no single bad one outlasts the snapshot.
void FeedReceiver::require_snapshot() {
  needs_snapshot_ = true;
  later_session_time_.reset();
  retry_time_ = {};
  arrival_time_ = MonotonicTime::min();
  next_number_ = end_number_ = 1;
  buffered_packets_.clear();
}

void FeedReceiver::poll(MonotonicTime now) {
  const bool has_gap = next_number_ < end_number_;
  // The gap that opens during a download would open again during the next.
  has_caught_up_ = has_caught_up_ || is_current(now);
  if (options_.uses_snapshots && !needs_snapshot_ &&
      (now >= progress_time_ + (has_gap ? kGapTimeout : kSilenceTimeout) ||
       now >= later_session_time_.value_or(now) + kDayEndTimeout ||
       (has_caught_up_ && end_number_ > next_number_ + kMaxGapSize))) {
    require_snapshot();
  }
  needs_snapshot_ ? poll_snapshot(now) : request_messages(now);
}

void FeedReceiver::poll_snapshot(MonotonicTime now) {
  if (now >= retry_time_ && download_) {
    on_snapshot_closed(now);
  } else if (now >= retry_time_) {
    ByteBuffer login;
    soup::append_login_request(
        login, {.username = *pad_text<Username>(""), .password = *pad_text<Password>("")});
    download_.emplace(Download{.book = MarketBook{options_.keeps_levels}});
    retry_time_ = now + kSnapshotTimeout;
    transport_.open_snapshot(server_index_, login);
  }
  deadline_ = retry_time_;
}

void FeedReceiver::on_snapshot_data(Bytes bytes, MonotonicTime now) {
  if (!download_) {
    return;
  }
  retry_time_ = now + kSnapshotTimeout;
  bool is_valid = true;
  std::optional<std::uint64_t> first_number;
  const auto result = download_->reader.read_packets(bytes, [&](const soup::Packet& packet) {
    is_valid = add_snapshot_packet(packet, first_number);
    return is_valid && !first_number;
  });
  if (!result || !is_valid) {
    return on_snapshot_closed(now);
  }
  if (!first_number) {
    return;
  }
  if (download_->session != session_) {
    start_session(download_->session, now);
  }
  book_ = std::move(download_->book);
  download_.reset();
  transport_.close_snapshot();
  needs_snapshot_ = has_caught_up_ = false;
  next_number_ = probe_number_ = *first_number;
  requested_end_ = 0;
  should_probe_ = true;
  progress_time_ = now;
  listener_.on_reset(book_);
  apply_buffered_packets(now);
}

bool FeedReceiver::add_snapshot_packet(const soup::Packet& packet,
                                       std::optional<std::uint64_t>& first_number) {
  switch (packet.type) {
    case soup::PacketType::kLoginAccepted:
      return soup::decode_login_accepted(packet.payload)
          .map([&](const soup::LoginAccepted& login) { download_->session = login.session_name; })
          .has_value();
    case soup::PacketType::kSequencedData:
      first_number = parse_end_of_snapshot(packet.payload);
      return first_number || download_->book.apply_message(packet.payload);
    default:
      return packet.type == soup::PacketType::kServerHeartbeat ||
             packet.type == soup::PacketType::kDebug;
  }
}

void FeedReceiver::on_snapshot_closed(MonotonicTime now) {
  if (download_) {
    download_.reset();
    transport_.close_snapshot();
    ++server_index_;
    retry_time_ = now + kSnapshotRetryInterval;
  }
}

void FeedReceiver::request_messages(MonotonicTime now) {
  const bool has_gap = next_number_ < end_number_;
  if (requested_end_ > next_number_ && now >= retry_time_) {
    ++server_index_;
    requested_end_ = 0;
  }
  if (requested_end_ <= next_number_) {
    deadline_ = is_live(now) ? *live_time_ + kProbeDelay : arrival_time_ + kPollInterval;
    if (!has_gap && !should_probe_ && !later_session_time_ && now < deadline_) {
      return;
    }
    requested_end_ = next_number_;
    retry_time_ = now + (has_gap ? kRequestTimeout : kPollInterval);
    if (!has_gap || (is_polling(now) && now >= arrival_time_ + kMaxEndAge)) {
      send_probe(now);
    }
  }
  // Several requests are outstanding, each for what one reply certainly holds.
  const std::uint64_t gap_end =
      buffered_packets_.empty() ? end_number_ : buffered_packets_.begin()->first;
  while (requested_end_ < gap_end && requested_end_ < next_number_ + kMaxRequestedCount) {
    const auto count = std::min<std::uint64_t>(gap_end - requested_end_, kMinPacketCapacity);
    send_request(requested_end_, count);
    requested_end_ += count;
  }
  deadline_ = retry_time_;
}

/// Without live packets, it requests the gap and twice as many messages as followed the previous
/// probe, so that the replies reach the end at any poll interval.
void FeedReceiver::send_probe(MonotonicTime now) {
  std::uint64_t count = 1;
  const std::uint64_t gap_size = std::max(end_number_, next_number_) - next_number_;
  if (is_polling(now)) {
    send_request(kEndRequestNumber, 1);  // A busy feed has no empty reply.
    count = std::clamp(gap_size + 2 * (next_number_ - probe_number_), count, kMaxRequestedCount);
  }
  probe_number_ = next_number_;
  requested_end_ = next_number_ + std::clamp<std::uint64_t>(gap_size, 1, count);
  for (std::uint64_t offset = 0; offset < count; offset += kMinPacketCapacity) {
    send_request(next_number_ + offset, kMinPacketCapacity);
  }
}

void FeedReceiver::send_request(std::uint64_t first_number, std::uint16_t count) {
  transport_.send_request(server_index_, to_bytes(MoldHeader{session_, first_number, count}));
}

bool FeedReceiver::is_current(MonotonicTime now) const {
  const bool has_directory = next_number_ > 1 && !has_last_code(itch::SystemCode::kFirstMessage);
  return !needs_snapshot_ && next_number_ >= end_number_ && has_directory && !should_probe_ &&
         !later_session_time_ && now < arrival_time_ + kSilenceTimeout;
}

bool FeedReceiver::has_last_code(itch::SystemCode code) const {
  return !book_.get_system_codes().empty() && book_.get_system_codes().back() == code;
}

bool FeedReceiver::is_polling(MonotonicTime now) const {
  return hear_time_ > live_time_.value_or(MonotonicTime{}) && !is_live(now);
}

bool FeedReceiver::is_live(MonotonicTime now) const {
  return live_time_ && now < *live_time_ + kProbeDelay;
}

}  // namespace kestrel
