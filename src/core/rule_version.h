#pragma once

#include <cstdint>

namespace kestrel {

/// The rules by which committed input is applied. A leader logs its version, so that a stored log
/// keeps its results. Each version includes the earlier ones. This is the only switch for a changed
/// rule: a release adds at most one version, and no message gets a flag for that purpose.
enum class RuleVersion : std::uint8_t {
  kInitial,
  kEntryStamps,  // An engine's output for a gateway starts with an EntryStamp.
  kViewGaps,     // A view's first entry calls Application::on_view_started.
  kRelease040,   // See docs/storage.md.
};

inline constexpr RuleVersion kCurrentRuleVersion = RuleVersion::kRelease040;

}  // namespace kestrel
