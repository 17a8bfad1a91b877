#include "stream/trade_journal_reader.h"

namespace kestrel {

std::string get_trade_journal_name(std::uint8_t generation) {
  return fmt::format("trades.v1.g{}", generation);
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
  return codec_.decode_events(*record, first);
}

}  // namespace kestrel
