#include <zstd.h>

#include <algorithm>

#include "feed/message_codec.h"
#include "fuzz/fuzz_target.h"
#include "replication/entry_codec.h"
#include "storage/compressed_payload.h"
#include "stream/journal/journal_layout.h"
#include "stream/journal/trade_codec.h"
#include "wire/feed_records.h"
#include "wire/order_messages.h"
#include "wire/packed_trades.h"
#include "wire/sequencer_messages.h"

namespace kestrel::fuzz {
namespace {

constexpr std::size_t kRowSize = 40;
constexpr std::array kRunFormats{replication::RunFormat::kBitPlanes,
                                 replication::RunFormat::kPredicted};

/// The chunks are used twice: as messages, and as the columns of an encoding.
void run_feed_codec(Bytes input) {
  std::ignore = feed::decompress_messages(input);
  ByteBuffer blocks;
  ByteBuffer columns;
  while (!input.empty()) {
    const ByteBuffer chunk = consume_chunk(input);
    if (!chunk.empty()) {
      append_block(blocks, chunk);
    }
    ByteBuffer frame(ZSTD_compressBound(chunk.size()));
    frame.resize(ZSTD_compress(frame.data(), frame.size(), chunk.data(), chunk.size(), 1));
    append_bytes(columns, frame);
  }
  std::ignore = feed::decompress_messages(columns);
  KESTREL_ASSERT(feed::decompress_messages(feed::compress_messages(blocks)).value() == blocks,
                 "the round trip changed {} bytes of messages", blocks.size());
}

Seeds make_feed_codec_seeds() {
  Seeds seeds(2);
  ByteBuffer blocks;
  for (const ByteBuffer& message : make_itch_messages()) {
    append_chunk(seeds[0], message);
    append_block(blocks, message);
  }
  seeds.push_back(feed::compress_messages(blocks));
  for (Bytes frames = seeds.back(); !frames.empty();) {
    const std::size_t frame_size = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
    ByteBuffer column(ZSTD_getFrameContentSize(frames.data(), frame_size));
    ZSTD_decompress(column.data(), column.size(), frames.data(), frame_size);
    append_chunk(seeds[1], column);
    frames = frames.subspan(frame_size);
  }
  return seeds;
}

/// Returns log entries whose bodies are the chunks of `input`.
ByteBuffer seal_entries(Bytes input) {
  ByteBuffer entries;
  for (LogCursor cursor; !input.empty();) {
    entries.resize(entries.size() + sizeof(EntryHeader));
    append_bytes(entries, consume_chunk(input));
    cursor.advance(seal_entry(MutableBytes{entries}.subspan(cursor.offset), cursor.get_position(),
                              1, cursor.index));
  }
  return entries;
}

ByteBuffer encode_entries(Bytes entries, replication::RunFormat format) {
  ByteBuffer encoding;
  replication::EntryEncoder{}.encode_entries({entries, {}}, {}, format, encoding);
  return encoding;
}

/// The input is used twice: as the size and encoding of a run, and as the bodies of entries.
void run_log_codec(Bytes input) {
  replication::EntryDecoder decoder;
  ByteBuffer decoded;
  Bytes encoding = input;
  const std::size_t size = consume_value<std::uint16_t>(encoding).value_or(0);
  const bool is_valid = decoder.decode_entries(encoding, size, {}, decoded);
  KESTREL_ASSERT(decoded.size() == (is_valid ? size : 0), "decoded {} of {} bytes", decoded.size(),
                 size);

  const ByteBuffer entries = seal_entries(input);
  for (const auto format : kRunFormats) {
    decoded.clear();
    KESTREL_ASSERT(entries.empty() || (decoder.decode_entries(encode_entries(entries, format),
                                                              entries.size(), {}, decoded) &&
                                       decoded == entries),
                   "the round trip changed {} bytes of entries", entries.size());
  }
}

Seeds make_log_codec_seeds() {
  Seeds seeds(1);
  ByteBuffer trades;
  for (std::uint32_t id = 1; id <= 20; ++id) {
    const TradeParty party{AccountId{id << 7}, OrderId{id << 20}, Price{id * 100}};
    append_value(trades, Trade{.match_number = MatchNumber{id},
                               .price = Price{id * 100},
                               .maker = party,
                               .taker = party});
    ByteBuffer body;
    append_value(body, EnterRequest{.order_id = OrderId{id}, .price = Price{id * id}});
    if (id % 4 == 0) {
      append_value(body, CancelRequest{.order_id = OrderId{id}});
    }
    append_chunk(seeds[0], body);
  }
  ByteBuffer packed_trades;
  std::ignore = pack_trades(trades, trades.size(), packed_trades);
  append_chunk(seeds[0], packed_trades);
  const ByteBuffer entries = seal_entries(seeds[0]);
  for (const auto format : kRunFormats) {
    append_value(seeds.emplace_back(), static_cast<std::uint16_t>(entries.size()));
    append_bytes(seeds.back(), encode_entries(entries, format));
  }
  return seeds;
}

/// The input is used twice: as the event count and payload of a block, and as its events.
void run_trade_codec(Bytes input) {
  std::vector<StreamEvent> decoded;
  Bytes payload = input;
  const std::size_t event_count = 1 + consume_value<std::uint8_t>(payload).value_or(0);
  KESTREL_ASSERT(!decode_trades(payload, event_count, decoded) || decoded.size() == event_count,
                 "decoded {} of {} events", decoded.size(), event_count);

  std::vector<StreamEvent> events;
  while (input.size() >= sizeof(StreamEvent) && events.size() < kBlockEventCount) {
    events.push_back(*consume_value<StreamEvent>(input));
  }
  ByteBuffer encoding;
  KESTREL_ASSERT(!try_encode_trades(events, encoding) ||
                     (decode_trades(encoding, events.size(), decoded) && decoded == events),
                 "the round trip changed {} events", events.size());
}

Seeds make_trade_codec_seeds() {
  std::vector<StreamEvent> events;
  for (std::uint32_t id = 0; id < 24; ++id) {
    events.push_back(make_event(id == 5 ? EventType::kDeposit : EventType::kTradeReport,
                                AccountId{id}, TradeReport{.match_number = MatchNumber{id / 2}}));
    events.back().journal_version = RuleVersion::kRelease041;
  }
  Seeds seeds{{}, {static_cast<std::byte>(events.size() - 1)}};
  append_bytes(seeds[0], std::as_bytes(std::span{events}));
  KESTREL_ASSERT(try_encode_trades(events, seeds[1]), "{} events have too few trades",
                 events.size());
  return seeds;
}

void run_compressed_payload(Bytes input) {
  std::ignore = decompress_payload(input);
  KESTREL_ASSERT(std::ranges::equal(decompress_payload(compress_payload(input)).value(), input),
                 "the round trip changed {} bytes", input.size());
}

Seeds make_compressed_payload_seeds() { return {compress_payload(make_trade_codec_seeds()[0])}; }

ByteBuffer unpack_array(const PackedRows& array) {
  ByteBuffer rows(array.get_row_count() * array.get_layout().row_size);
  array.unpack_rows(rows);
  return rows;
}

ByteBuffer pack_array(Bytes rows, std::size_t row_size) {
  ByteBuffer array;
  pack_rows(RowLayout::from_rows(rows, row_size), rows, array);
  return array;
}

/// The first byte is the row size, and the rest is a packed array.
void run_packed_rows(Bytes input) {
  const std::size_t row_size =
      std::clamp<std::size_t>(consume_value<std::uint8_t>(input).value_or(0),
                              RowLayout::kMinRowSize, RowLayout::kMaxRowSize);
  if (const auto array = PackedRows::parse(input, row_size)) {
    const ByteBuffer rows = unpack_array(*array);
    const ByteBuffer repacked = pack_array(rows, row_size);
    KESTREL_ASSERT(unpack_array(PackedRows::parse(repacked, row_size).value()) == rows,
                   "the round trip changed {} rows of {} bytes", array->get_row_count(), row_size);
  }
}

Seeds make_packed_row_seeds() {
  ByteBuffer rows(10 * kRowSize);
  for (std::size_t offset = 0; offset < rows.size(); offset += 8) {
    rows[offset] = static_cast<std::byte>(offset);
  }
  ByteBuffer seed{std::byte{kRowSize}};
  append_bytes(seed, pack_array(rows, kRowSize));
  return {seed};
}

}  // namespace

std::vector<Target> list_codec_targets() {
  return {{"feed_codec", run_feed_codec, make_feed_codec_seeds},
          {"log_codec", run_log_codec, make_log_codec_seeds},
          {"trade_codec", run_trade_codec, make_trade_codec_seeds},
          {"compressed_payload", run_compressed_payload, make_compressed_payload_seeds},
          {"packed_rows", run_packed_rows, make_packed_row_seeds}};
}

}  // namespace kestrel::fuzz
