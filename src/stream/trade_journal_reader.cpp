#include "stream/trade_journal_reader.h"

#include "stream/send_array.h"
#include "stream/trade_journal_patch.h"

namespace kestrel {

std::string get_trade_journal_name(std::uint8_t generation) {
  return fmt::format("trades.v1.g{}", generation);
}

Result<TradeJournalReader> TradeJournalReader::open(DiskReader& disk, std::uint8_t generation) {
  auto reader = JournalReader::open(disk, get_trade_journal_name(generation));
  KESTREL_RETURN_IF_ERROR(reader);
  return TradeJournalReader{disk, get_trade_journal_name(generation), std::move(*reader)};
}

Result<EventSpan> TradeJournalReader::read_events(Sequence first) {
  if (to_underlying(first) >= reader_->get_next_index()) {
    KESTREL_RETURN_IF_ERROR(reader_->refresh());
  }
  return read_known_events(first, SIZE_MAX);
}

Result<EventSpan> TradeJournalReader::read_known_events(Sequence first, std::size_t max_count) {
  const std::uint64_t index = to_underlying(first);
  if (index >= reader_->get_next_index()) {
    return EventSpan{};
  }
  if (index >= record_.first_index && index < record_.get_next_index()) {
    return codec_.decode_events(record_, first, max_count);
  }
  const auto record = reader_->read(index);
  record_ = record.value_or(JournalRecord{});
  if (record) {
    return codec_.decode_events(record_, first, max_count);
  }
  patch_events_ = read_patch(*disk_, name_, first);
  if (patch_events_.empty()) {
    return tl::unexpected{record.error()};
  }
  EventSpan events{patch_events_};
  return consume_prefix(events, max_count);
}

std::size_t TradeJournalReader::count_intact_events(Sequence first) {
  if (read_known_events(first, 1).value_or(EventSpan{}).empty()) {
    return 0;
  }
  return record_.count > 0 ? record_.get_next_index() - to_underlying(first) : patch_events_.size();
}

}  // namespace kestrel
