#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/stream_messages.h"

namespace kestrel {

inline constexpr std::uint32_t kTradeJournalVersion = 2;
inline constexpr const char* kJournalProgressName = "trades.progress";
inline constexpr std::uint64_t kBlockEventCount = 256;

enum class JournalFileKind : std::uint8_t {
  kClosed,  // Immutable.
  kOpen,    // Whole blocks are being appended.
  kTail,    // The incomplete block that follows the open file's last.
};

/// Divides the stream of all generations into files of equal sequence ranges.
class JournalLayout {
 public:
  /// Returns the layout whose files have roughly `segment_bytes`.
  [[nodiscard]] static JournalLayout from_segment_size(std::uint64_t segment_bytes);
  /// Returns the layout of existing files, which takes precedence over the configuration.
  [[nodiscard]] static std::optional<JournalLayout> from_names(
      const std::vector<std::string>& names);

  /// Returns the range of the file that contains `sequence`.
  [[nodiscard]] SequenceRange get_file_range(Sequence sequence) const {
    const Sequence after = sequence - 1 - (to_underlying(sequence) - 1) % event_count_;
    return {after, after + event_count_};
  }
  /// Returns the name of the file that contains `sequence`.
  [[nodiscard]] std::string format_name(Sequence sequence, JournalFileKind kind) const;
  /// Returns the first sequence of each file of `kind` among the ascending `names`.
  [[nodiscard]] std::vector<Sequence> find_files(const std::vector<std::string>& names,
                                                 JournalFileKind kind) const;

 private:
  explicit JournalLayout(std::uint64_t event_count) : event_count_{event_count} {}

  std::uint64_t event_count_;  // A power of two, so that a generation starts with a file.
};

/// Returns whether `name` belongs to a trade journal of any version or generation.
[[nodiscard]] inline bool is_trade_journal_file(std::string_view name) {
  return name.starts_with("trades.");
}

}  // namespace kestrel
