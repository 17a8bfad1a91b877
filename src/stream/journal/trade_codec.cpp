#include "stream/journal/trade_codec.h"

#include <array>
#include <utility>

#include "storage/bit_planes.h"
#include "storage/residual_codec.h"
#include "stream/journal/event_codec.h"
#include "stream/journal/journal_layout.h"

namespace kestrel {
namespace {

/// A payload is this header, the bit planes of the TradeRows, their escapes, and then any other
/// events as a payload of encode_events.
struct PayloadHeader {
  std::uint16_t format = 1;  // A payload of encode_events starts with a sequence, which is 0.
  std::uint16_t trade_count = 0;
  std::uint32_t escape_size = 0;
};

struct PartyFields {
  std::uint32_t previous_distance = 0;
  AccountId account_id{};
  OrderId order_id{};
  Price reserve_price{};
  Quantity chain_quantity = 0;
  GatewayId owner{};
  Side side{};
  Liquidity liquidity{};
};

struct TradeRow {
  std::array<PartyFields, 2> parties;
  MatchNumber match_number{};
  /// In the first row, which is stored as it is, decode_events finds an invalid width here.
  std::uint32_t marker = UINT32_MAX;
  InstrumentId instrument_id{};
  std::uint16_t preceding_count = 0;  // Of the other events since the previous trade.
  WallTime time;
  Quantity quantity = 0;
  Price price{};
};
static_assert(sizeof(TradeRow) == get_row_stride(sizeof(TradeRow)));
static_assert(sizeof(PayloadHeader) + offsetof(TradeRow, marker) == sizeof(StreamEvent));

constexpr std::size_t kMinTradeCount = 8;  // Fewer do not repay the masks of the bit planes.
constexpr std::size_t kMaxTradeCount = kBlockEventCount / 2;
constexpr std::size_t kCodedFieldCount = 3;
constexpr ResidualRange kMatchRange{.bit_count = 1};
constexpr ResidualRange kReserveRange{.bit_count = 1};

constexpr auto kRowOffsets = [] {
  std::array<std::uint32_t, kMaxTradeCount> offsets{};
  for (std::size_t index = 0; index < offsets.size(); ++index) {
    offsets[index] = index * sizeof(TradeRow);
  }
  return offsets;
}();

void code_rows(auto& coder, MutableBytes rows) {
  std::array<std::uint32_t, 256> match_numbers{};  // The low half of each engine's last.
  for (std::size_t offset = 0; offset < rows.size(); offset += sizeof(TradeRow)) {
    std::byte* const row = &rows[offset];
    std::byte* const match_number = row + offsetof(TradeRow, match_number);
    std::uint32_t& last_match = match_numbers[std::to_integer<std::uint8_t>(match_number[7])];
    last_match = coder.template code_difference<kMatchRange>(match_number, last_match + 1);
    for (const std::size_t party : {std::size_t{0}, sizeof(PartyFields)}) {
      coder.template code_difference<kReserveRange>(
          row + party + offsetof(PartyFields, reserve_price),
          load_word(row + offsetof(TradeRow, price)));
    }
  }
}

bool is_encodable_report(const StreamEvent& event) {
  return event.type == EventType::kTradeReport &&
         event.journal_version == RuleVersion::kRelease041 && event.sequence == Sequence{} &&
         event.previous_sequence <= Sequence{UINT32_MAX};
}

bool are_of_one_trade(const TradeReport& first, const TradeReport& second) {
  return first.match_number == second.match_number && first.time == second.time &&
         first.quantity == second.quantity && first.price == second.price &&
         first.instrument_id == second.instrument_id;
}

PartyFields make_party(const StreamEvent& event, const TradeReport& report) {
  return {static_cast<std::uint32_t>(event.previous_sequence),
          event.account_id,
          report.order_id,
          report.reserve_price,
          report.chain_quantity,
          event.owner,
          report.side,
          report.liquidity};
}

void restore_report(const TradeRow& row, const PartyFields& party, StreamEvent& event) {
  event.sequence = {};
  event.previous_sequence = Sequence{party.previous_distance};
  event.account_id = party.account_id;
  event.owner = party.owner;
  event.type = EventType::kTradeReport;
  event.journal_version = RuleVersion::kRelease041;
  static_assert(sizeof(TradeReport) == sizeof(event.body));
  new (event.body.data()) TradeReport{row.match_number,    row.time,   party.order_id,
                                      row.quantity,        row.price,  party.reserve_price,
                                      row.instrument_id,   party.side, party.liquidity,
                                      party.chain_quantity};
}

}  // namespace

bool try_encode_trades(EventSpan events, ByteBuffer& output) {
  KESTREL_ASSERT(events.size() <= kBlockEventCount, "a block of {} events", events.size());
  // The block then has no event from before the activation.
  if (events.empty() || !is_encodable_report(events.front())) {
    return false;
  }
  alignas(TradeRow) std::array<std::byte, kMaxTradeCount * sizeof(TradeRow)> rows;
  std::vector<StreamEvent> other_events;
  std::size_t trade_count = 0;
  std::uint16_t preceding_count = 0;
  for (std::size_t index = 0; index < events.size(); ++index) {
    if (index + 1 < events.size() && is_encodable_report(events[index]) &&
        is_encodable_report(events[index + 1])) {
      const auto first = events[index].get_body<TradeReport>();
      const auto second = events[index + 1].get_body<TradeReport>();
      if (are_of_one_trade(first, second)) {
        new (&rows[kRowOffsets[trade_count++]]) TradeRow{
            .parties = {make_party(events[index], first), make_party(events[index + 1], second)},
            .match_number = first.match_number,
            .instrument_id = first.instrument_id,
            .preceding_count = std::exchange(preceding_count, 0),
            .time = first.time,
            .quantity = first.quantity,
            .price = first.price};
        ++index;
        continue;
      }
    }
    other_events.push_back(events[index]);
    ++preceding_count;
  }
  if (trade_count < kMinTradeCount) {
    return false;
  }
  std::array<std::uint32_t, kCodedFieldCount * kMaxTradeCount> escape_values;
  ResidualEncoder coder{escape_values.data()};
  code_rows(coder, MutableBytes{rows}.first(trade_count * sizeof(TradeRow)));
  const Bytes escapes = std::as_bytes(std::span{escape_values.data(), coder.get_end()});
  append_value(output, PayloadHeader{.trade_count = static_cast<std::uint16_t>(trade_count),
                                     .escape_size = static_cast<std::uint32_t>(escapes.size())});
  encode_bit_planes(rows, std::span{kRowOffsets}.first(trade_count), sizeof(TradeRow), output);
  append_bytes(output, escapes);
  if (!other_events.empty()) {
    encode_events(other_events, output);
  }
  return true;
}

bool is_trade_payload(Bytes payload) {
  return consume_value<PayloadHeader>(payload).value_or(PayloadHeader{.format = 0}).format ==
         PayloadHeader{}.format;
}

Result<> decode_trades(Bytes payload, std::size_t event_count, std::vector<StreamEvent>& events) {
  const auto make_payload_error = [size = payload.size(), event_count] {
    return make_error("a payload of {} bytes does not encode {} events as trades", size,
                      event_count);
  };
  alignas(TradeRow) std::array<std::byte, kMaxTradeCount * sizeof(TradeRow)> buffer;
  const auto header = consume_value<PayloadHeader>(payload);
  if (!header || header->trade_count > std::min(kMaxTradeCount, event_count / 2)) {
    return make_payload_error();
  }
  const MutableBytes rows = MutableBytes{buffer}.first(header->trade_count * sizeof(TradeRow));
  if (!decode_bit_planes(payload, sizeof(TradeRow), rows) || header->escape_size > payload.size()) {
    return make_payload_error();
  }
  ResidualDecoder coder{payload.first(header->escape_size)};
  code_rows(coder, rows);
  payload = payload.subspan(header->escape_size);
  const std::size_t other_count = event_count - 2 * std::size_t{header->trade_count};
  std::vector<StreamEvent> other_events;
  if (!coder.is_complete() || !decode_events(payload, other_count, 0, SIZE_MAX, other_events)) {
    return make_payload_error();
  }
  events.resize(event_count);
  StreamEvent* event = events.data();
  EventSpan unused_events = other_events;
  for (std::size_t offset = 0; offset < rows.size(); offset += sizeof(TradeRow)) {
    const auto row = load_value<TradeRow>(rows.subspan(offset));
    if (row.preceding_count > 0) [[unlikely]] {
      if (row.preceding_count > unused_events.size()) {
        return make_payload_error();
      }
      event = std::ranges::copy(unused_events.first(row.preceding_count), event).out;
      unused_events = unused_events.subspan(row.preceding_count);
    }
    restore_report(row, row.parties[0], *event++);
    restore_report(row, row.parties[1], *event++);
  }
  std::ranges::copy(unused_events, event);
  return {};
}

}  // namespace kestrel
