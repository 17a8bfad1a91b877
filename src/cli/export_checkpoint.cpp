#include "cli/export_checkpoint.h"

#include "config/whole_file.h"

namespace kestrel::admin {
namespace {

constexpr Duration kSaveInterval = 1s;

}  // namespace

ExportCheckpoint::ExportCheckpoint(const std::filesystem::path& output_path, const Json& values)
    : path_{output_path.native() + ".checkpoint"} {
  for (const char* name : {"account_id", "after"}) {
    selection_[name] = values.contains(name) ? values.at(name) : Json{};
  }
  if (values.contains("day_number")) {
    selection_["day_number"] = values.at("day_number");
  }
}

std::optional<Json> ExportCheckpoint::load_values(const std::string& last_row) const {
  Json contents = Json::parse(read_whole_file(path_).value_or(""), nullptr, false);
  if (!contents.is_object() || contents["key"] != make_key(last_row) ||
      !contents["after"].is_number_unsigned() || !contents["position"].is_string()) {
    return std::nullopt;
  }
  return std::make_optional(Json{{"after", contents["after"]}, {"position", contents["position"]}});
}

void ExportCheckpoint::record_page(const TradePage& page, const std::string& last_row,
                                   bool is_last_page) {
  const MonotonicTime now = read_clocks().monotonic;
  if (std::exchange(last_row_, last_row) != last_row) {
    next_save_time_ = now + kSaveInterval;
  }
  if (page.last_sequence == saved_sequence_ || (!is_last_page && now < next_save_time_)) {
    return;
  }
  next_save_time_ = now + kSaveInterval;
  const Json contents{
      {"key", make_key(last_row)}, {"after", page.last_sequence}, {"position", page.position}};
  if (const auto result = replace_whole_file(path_, format_json(contents), kPrivateFileMode)) {
    saved_sequence_ = page.last_sequence;
  } else if (!std::exchange(has_warned_, true)) {
    fmt::print(stderr, "warning: {}; --resume will need the last row in the trade journal\n",
               result.error().message);
  }
}

Json ExportCheckpoint::make_key(const std::string& last_row) const {
  return {{"selection", selection_}, {"last_row", last_row}};
}

}  // namespace kestrel::admin
