#include "config/names.h"

#include <cctype>

namespace kestrel {

Result<Username> parse_username(std::string_view text) {
  auto username = pad_text<Username>(text);
  if (!username || text.empty() ||
      !std::ranges::all_of(text, [](unsigned char byte) { return std::isalnum(byte); })) {
    return make_error("\"{}\" is not 1 to {} letters or digits", text, sizeof(Username));
  }
  std::ranges::transform(*username, username->begin(),
                         [](unsigned char byte) { return std::toupper(byte); });
  return *username;
}

Result<FirmName> parse_firm_name(std::string_view text) {
  const auto name = pad_text<FirmName>(text);
  const auto is_valid = [](unsigned char byte) {
    return std::isalnum(byte) || byte == '-' || byte == '_' || byte == '.';
  };
  if (!name || text.empty() || !std::ranges::all_of(text, is_valid)) {
    return make_error("\"{}\" is not 1 to {} letters, digits, hyphens, underscores or periods",
                      text, sizeof(FirmName));
  }
  return *name;
}

}  // namespace kestrel
