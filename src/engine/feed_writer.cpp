#include "engine/feed_writer.h"

#include <algorithm>

#include "wire/ouch_messages.h"

namespace kestrel {
namespace {

constexpr std::size_t kMinBufferSize = 256 << 10;
constexpr std::size_t kMaxKeptBufferSize = 16 << 20;
constexpr itch::Reason kDelistedReason = *pad_text<itch::Reason>("DLST");

}  // namespace

FeedWriter::FeedWriter(const NodeContext& context)
    : genesis_{context.genesis}, engine_id_{static_cast<EngineId>(context.node_id.index)} {
  clear_state();
}

void FeedWriter::set_time(WallTime time) { timestamp_ = ouch::to_timestamp(time); }

void FeedWriter::list_instrument(InstrumentId instrument_id, const Symbol& symbol) {
  if (is_listed(instrument_id)) {
    directory_[to_underlying(instrument_id)].is_leaving = false;
    return;
  }
  const std::size_t index = to_underlying(instrument_id);
  directory_.resize(std::max(directory_.size(), index + 1));
  directory_[index] = {.symbol = symbol, .is_listed = true};
  is_directory_changed_ = true;
  write_message(instrument_id, itch::Directory{.symbol = symbol});
}

void FeedWriter::break_trade(InstrumentId instrument_id, MatchNumber match_number) {
  if (is_listed(instrument_id)) {
    write_message(instrument_id, itch::BrokenTrade{.match_number = to_underlying(match_number)});
  }
}

void FeedWriter::delist_instrument(InstrumentId instrument_id) {
  set_trading_state(instrument_id, itch::TradingState::kHalted, kDelistedReason);
  is_directory_changed_ = true;  // The directory differs from that of the genesis.
}

void FeedWriter::remove_instrument(InstrumentId instrument_id) {
  if (is_listed(instrument_id)) {
    directory_[to_underlying(instrument_id)].is_leaving = true;
    is_directory_changed_ = true;
  }
}

void FeedWriter::set_trading_state(InstrumentId instrument_id, itch::TradingState state,
                                   itch::Reason reason) {
  if (!is_listed(instrument_id)) {
    return;
  }
  Listing& listing = directory_[to_underlying(instrument_id)];
  if (listing.state != state || listing.reason != reason) {
    listing.state = state;
    listing.reason = reason;
    write_message(instrument_id,
                  itch::TradingAction{.symbol = listing.symbol, .state = state, .reason = reason});
  }
}

void FeedWriter::start_session(std::uint32_t day_number, std::span<const Order* const> orders) {
  write_system_event(itch::SystemCode::kLastMessage);
  next_ = {.day_number = day_number};
  system_codes_.clear();
  for (Listing& listing : directory_) {
    listing.is_listed = listing.is_listed && listing.reason != kDelistedReason;
  }
  std::ranges::replace_if(
      directory_, [](const Listing& listing) -> bool { return listing.is_leaving; }, Listing{});
  append_marker(FeedMarker::Kind::kSessionStart);
  write_system_event(itch::SystemCode::kFirstMessage);
  write_directory();
  for (const Order* const order : orders) {
    add_order(*order);
  }
}

void FeedWriter::write_system_event(itch::SystemCode code) {
  if (has_session()) {
    system_codes_.push_back(code);
    write_message(kNoInstrument, itch::SystemEvent{.code = code});
  }
}

void FeedWriter::write_image(std::span<const Order* const> orders) {
  discard_records(end_ - begin_);
  is_recording_ = true;
  const FeedPosition next = next_;
  append_marker(FeedMarker::Kind::kImageStart);
  for (const itch::SystemCode code : system_codes_) {
    write_message(kNoInstrument, itch::SystemEvent{.code = code});
  }
  write_directory();
  for (const Order* const order : orders) {
    add_order(*order);
  }
  next_ = next;
  append_marker(FeedMarker::Kind::kImageEnd);
  image_size_ = end_;
}

void FeedWriter::discard_records(std::size_t size) {
  begin_ += size;
  taken_size_ -= std::min(taken_size_, size);
  if (begin_ == end_) {
    begin_ = end_ = 0;
    if (buffer_.size() > kMaxKeptBufferSize) [[unlikely]] {
      buffer_ = ByteBuffer(kMinBufferSize);
    }
  }
}

void FeedWriter::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, next_, std::uint64_t{timestamp_}, directory_, system_codes_);
}

void FeedWriter::load_state(Bytes& checkpoint) {
  std::uint64_t timestamp = 0;
  load_fields(checkpoint, next_, timestamp, directory_, system_codes_);
  timestamp_ = timestamp;
  is_directory_changed_ = true;
}

void FeedWriter::clear_state() {
  next_ = {};
  replaced_ = {};
  directory_.clear();
  system_codes_.clear();
  for (const Instrument& instrument : genesis_.instruments) {
    if (instrument.engine_id == engine_id_ && !instrument.is_delisted()) {
      list_instrument(instrument.id, instrument.symbol);
    }
  }
  is_directory_changed_ = false;
}

void FeedWriter::append_marker(FeedMarker::Kind kind) {
  if (is_recording_) {
    const FeedMarker marker{.kind = kind, .position = next_};
    std::memcpy(append_block(sizeof(marker)), &marker, sizeof(marker));
  }
}

[[gnu::noinline]] void FeedWriter::write_replaced_delete() {
  replaced_.successor_reference = 0;
  if (count_message()) {
    append_message(replaced_.instrument_id,
                   itch::OrderDelete{.order_reference = replaced_.reference});
  }
}

void FeedWriter::write_directory() {
  for (std::uint16_t index = 0; const Listing& listing : directory_) {
    const InstrumentId instrument_id{index++};
    if (listing.is_listed) {
      write_message(instrument_id, itch::Directory{.symbol = listing.symbol});
      write_message(instrument_id, itch::TradingAction{.symbol = listing.symbol,
                                                       .state = listing.state,
                                                       .reason = listing.reason});
    }
  }
}

/// Reuses the discarded prefix only if that is at least half, so that a backlog moves rarely.
[[gnu::noinline]] void FeedWriter::grow_buffer() {
  if (begin_ > 0 && begin_ >= buffer_.size() / 2) {
    std::copy(buffer_.data() + begin_, buffer_.data() + end_, buffer_.data());
    end_ -= std::exchange(begin_, 0);
    return;
  }
  // Doubling a starved sink's backlog would copy and page in all of it within one order.
  constexpr std::size_t kReservedSize = 256 << 20;  // Only address space, until it is used.
  if (buffer_.size() >= 4 * kMinBufferSize) {
    buffer_.reserve(kReservedSize);
  }
  buffer_.resize(buffer_.size() + kMinBufferSize);
}

}  // namespace kestrel
