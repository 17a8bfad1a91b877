#pragma once

#include <algorithm>
#include <array>
#include <variant>

#include "admin/api/arguments.h"
#include "admin/api/permission.h"

namespace kestrel::admin {

class Call;

/// A part of the trade export.
struct TradePage {
  std::string rows;
  const char* content_type = "";
  Sequence last_sequence{};  // The page is complete through this sequence.
  Sequence end_sequence{};   // The stream's newest event, or `through` if that is earlier.
  std::string position;      // Identifies the stream through `last_sequence`.
};
inline constexpr std::uint64_t kPageSequenceCount = 16'384;
inline constexpr const char* kLastSequenceHeader = "Kestrel-Last-Sequence";
inline constexpr const char* kEndSequenceHeader = "Kestrel-End-Sequence";
inline constexpr const char* kPositionHeader = "Kestrel-Position";

/// A part of the order export.
struct OrderPage {
  std::string rows;
  const char* content_type = "";
  std::string cursor;      // For the next page. Empty in the last one.
  bool is_at_end = false;  // The next page has only events that are yet to happen.
  std::string warning;     // With `follow`: why an engine's events are delayed.
  /// With `follow`, for a firm's operator: changes whenever the firm's accounts do.
  std::string account_hash;
  /// With `follow`: continues with the next day, although unavailable engines have not ended this
  /// one.
  std::string next_day_cursor;
  EngineMask previous_day_engines = 0;  // Their rows finish the day before that of such a cursor.
};
inline constexpr const char* kCursorHeader = "Kestrel-Cursor";
inline constexpr const char* kAtEndHeader = "Kestrel-At-End";
inline constexpr const char* kWarningHeader = "Kestrel-Warning";
inline constexpr const char* kAccountHashHeader = "Kestrel-Account-Hash";
inline constexpr const char* kNextDayCursorHeader = "Kestrel-Next-Day-Cursor";
inline constexpr const char* kPreviousDayEnginesHeader = "Kestrel-Previous-Day-Engines";

struct CsvFile {
  std::string text;
};

inline constexpr std::size_t kMaxUploadBytes = 16 << 20;

enum class EndpointKind : std::uint8_t {
  kQuery,    // GET, with arguments in the query string.
  kAction,   // POST, with arguments as a JSON object. Audited.
  kSetting,  // As kAction. It overwrites a setting, so it is ordered by its issue time.
  kUpload,   // POST, with arguments in the query string and a file as the body. Audited.
};

/// One operation: both `kestrel <group> <name>` and /api/v1/<group>/<name>.
struct Endpoint {
  using JsonHandler = ApiResult<Json> (*)(Call&);
  using PageHandler = ApiResult<TradePage> (*)(Call&);
  using OrderPageHandler = ApiResult<OrderPage> (*)(Call&);
  using FileHandler = ApiResult<CsvFile> (*)(Call&);

  std::string name;
  const char* help = "";
  EndpointKind kind{};
  Permission permission;
  std::variant<JsonHandler, PageHandler, OrderPageHandler, FileHandler> handler;
  std::vector<Parameter> parameters;
  std::string group_name;

  [[nodiscard]] std::string get_command() const { return group_name + " " + name; }
  [[nodiscard]] std::string get_path() const {
    return fmt::format("/api/v1/{}/{}", group_name, name);
  }
  /// Returns whether a call is ordered by its issue time.
  [[nodiscard]] bool is_ordered() const {
    return kind == EndpointKind::kSetting || kind == EndpointKind::kUpload;
  }
  /// A kill switch has its own threads, and waits neither for a disk nor for a slow admin node.
  [[nodiscard]] bool is_kill_switch() const { return name == "kill"; }
  /// A control, or another action that stops orders or access. It waits for no disk.
  [[nodiscard]] bool is_control() const {
    constexpr std::array kNames{"break",
                                "cancel-orders",
                                "end",
                                "halt",
                                "kill",
                                "restrict",
                                "revoke",
                                "set-balance",
                                "set-bands",
                                "set-limit",
                                "set-limits",
                                "set-mode",
                                "set-position-limit",
                                "start",
                                "suspend",
                                "unrestrict",
                                "update"};
    return std::ranges::count(kNames, name) > 0;
  }
  /// A control that can forbid or cancel orders. Trading stops while it waits behind an import.
  [[nodiscard]] bool is_urgent() const {
    return is_control() && name != "break" && name != "revoke" && name != "start" &&
           name != "unrestrict";
  }
};

struct EndpointGroup {
  const char* name = "";
  const char* help = "";
  std::vector<Endpoint> endpoints;
};

[[nodiscard]] const std::vector<EndpointGroup>& get_endpoint_groups();

}  // namespace kestrel::admin
