#include "recovery/synced_position.h"

#include <nlohmann/json.hpp>
#include <sstream>

#include "config/whole_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "synced-position";
constexpr const char* kAuditSizesName = "synced-audit-sizes";

}  // namespace

Result<std::optional<SyncedPosition>> read_synced_position(const fs::path& standby_directory) {
  const fs::path path = standby_directory / kFileName;
  if (std::error_code error; !fs::exists(path, error) && !error) {
    return std::nullopt;
  }
  const auto text = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(text);
  std::uint64_t log_index = 0;
  std::uint64_t sequence = 0;
  if (!(std::istringstream{*text} >> log_index >> sequence)) {
    return make_error("{} does not hold a log index and a sequence", path.string());
  }
  return SyncedPosition{log_index, Sequence{sequence}};
}

Result<> write_synced_position(const fs::path& standby_directory, SyncedPosition position) {
  return replace_whole_file(standby_directory / kFileName,
                            fmt::format("{} {}\n", position.log_index, position.sequence),
                            kPublicFileMode);
}

Result<AuditSizes> read_synced_audit_sizes(const fs::path& standby_directory) {
  const fs::path path = standby_directory / kAuditSizesName;
  if (std::error_code error; !fs::exists(path, error) && !error) {
    return AuditSizes{};
  }
  const auto text = read_whole_file(path);
  KESTREL_RETURN_IF_ERROR(text);
  const auto sizes = nlohmann::json::parse(*text, nullptr, false);
  if (!sizes.is_object() || !std::ranges::all_of(sizes, &nlohmann::json::is_number_unsigned)) {
    return make_error("{} does not hold the sizes of the audit files", path.string());
  }
  return sizes.get<AuditSizes>();
}

Result<> write_synced_audit_sizes(const fs::path& standby_directory, const AuditSizes& sizes) {
  return replace_whole_file(standby_directory / kAuditSizesName, nlohmann::json(sizes).dump(),
                            kPublicFileMode);
}

}  // namespace kestrel
