#pragma once

#include <cstdint>

namespace kestrel {

/// The rules by which committed input is applied, and the formats of messages and files. A leader
/// logs the active version, so that a stored log keeps its results. Each version includes the
/// earlier ones. This is the only switch for a changed rule or format: a release adds at most one
/// version, and no message gets a flag for that purpose. See src/wire/README.md.
enum class RuleVersion : std::uint8_t {
  kInitial,
  kEntryStamps,  // An engine's output for a gateway starts with an EntryStamp.
  kViewGaps,     // A view's first entry calls Application::on_view_started.
  kRelease040,   // See src/wire/README.md.
  kRelease041,
};

inline constexpr RuleVersion kCurrentRuleVersion = RuleVersion::kRelease041;
/// Every release with this kProtocolVersion can run under it. Earlier rules only replay.
inline constexpr RuleVersion kOldestRuleVersion = RuleVersion::kRelease040;

/// Returns kCurrentRuleVersion. It has its own object file, which the upgrade tests replace.
[[nodiscard]] RuleVersion get_newest_rule_version();

}  // namespace kestrel
