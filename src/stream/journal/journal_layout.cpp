#include "stream/journal/journal_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>

namespace kestrel {
namespace {

constexpr std::string_view kPrefix = "trades.v2.n";
constexpr std::array<std::string_view, 3> kExtensions{"segment", "open", "tail"};
constexpr std::uint64_t kMaxFileEventCount = 1 << 22;
constexpr std::uint64_t kNominalEventSize = 16;

/// Returns the number at `offset`, or 0.
std::uint64_t parse_number(std::string_view name, std::size_t offset) {
  std::uint64_t number = 0;
  std::from_chars(name.data() + offset, name.data() + name.size(), number);
  return number;
}

std::uint64_t round_event_count(std::uint64_t event_count) {
  return std::clamp(std::bit_floor(event_count), kBlockEventCount, kMaxFileEventCount);
}

}  // namespace

JournalLayout JournalLayout::from_segment_size(std::uint64_t segment_bytes) {
  return JournalLayout{round_event_count(segment_bytes / kNominalEventSize)};
}

std::optional<JournalLayout> JournalLayout::from_names(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const std::uint64_t count = name.starts_with(kPrefix) ? parse_number(name, kPrefix.size()) : 0;
    if (count == round_event_count(count)) {
      return JournalLayout{count};
    }
  }
  return std::nullopt;
}

std::string JournalLayout::format_name(Sequence sequence, JournalFileKind kind) const {
  return fmt::format("{}{}-{:020}.{}", kPrefix, event_count_, get_file_range(sequence).after + 1,
                     kExtensions.at(to_underlying(kind)));
}

std::vector<Sequence> JournalLayout::find_files(const std::vector<std::string>& names,
                                                JournalFileKind kind) const {
  std::vector<Sequence> sequences;
  for (const std::string& name : names) {
    if (!name.starts_with(kPrefix) || !name.ends_with(kExtensions.at(to_underlying(kind)))) {
      continue;
    }
    const Sequence first{parse_number(name, name.find('-') + 1)};
    if (first != Sequence{} && name == format_name(first, kind)) {
      sequences.push_back(first);
    }
  }
  return sequences;
}

}  // namespace kestrel
