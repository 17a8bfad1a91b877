#include "stream/trade_journal_reader.h"

namespace kestrel {

std::string get_trade_journal_name(std::uint8_t generation) {
  return fmt::format("trades.v1.g{}", generation);
}

Result<EventSpan> get_record_events(const JournalRecord& record, Sequence first) {
  if (record.payload.size() != record.count * sizeof(StreamEvent)) {
    return make_error("trade journal record {} has {} bytes for {} events", record.first_index,
                      record.payload.size(), record.count);
  }
  static_assert(alignof(StreamEvent) <= 8, "journal payloads are aligned to 8 bytes");
  const EventSpan events{reinterpret_cast<const StreamEvent*>(record.payload.data()), record.count};
  return events.subspan(to_underlying(first) - record.first_index);
}

Result<TradeJournalReader> TradeJournalReader::open(DiskReader& disk, std::uint8_t generation) {
  auto reader = JournalReader::open(disk, get_trade_journal_name(generation));
  KESTREL_RETURN_IF_ERROR(reader);
  return TradeJournalReader{std::move(*reader)};
}

Result<EventSpan> TradeJournalReader::read_events(Sequence first) {
  if (to_underlying(first) >= reader_->get_next_index()) {
    KESTREL_RETURN_IF_ERROR(reader_->refresh());
  }
  if (to_underlying(first) >= reader_->get_next_index()) {
    return EventSpan{};
  }
  const auto record = reader_->read(to_underlying(first));
  KESTREL_RETURN_IF_ERROR(record);
  return get_record_events(*record, first);
}

}  // namespace kestrel
