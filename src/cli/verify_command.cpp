#include "cli/verify_command.h"

#include <nlohmann/json.hpp>

#include "checker/verify.h"

namespace kestrel {
namespace {

struct VerifyOptions {
  std::vector<std::string> directories;
  bool is_json = false;
};

Result<> verify_histories(const VerifyOptions& options) {
  history::CheckResult total;
  for (const std::string& directory : options.directories) {
    fmt::print(stderr, "verifying {}\n", directory);
    const auto result = history::verify_history(directory);
    KESTREL_RETURN_IF_ERROR(result);
    total.merge_result(*result);
  }
  fmt::print("{}", options.is_json ? nlohmann::json(total).dump() + '\n' : format_result(total));
  if (total.violation_count > 0) {
    return make_error("violation_count is {}", total.violation_count);
  }
  if (total.wrong_refusal_count > 0) {
    return make_error("wrong_refusal_count is {}", total.wrong_refusal_count);
  }
  if (!total.source_errors.empty()) {
    return make_error("the history is incomplete: {}", total.source_errors.front());
  }
  return {};
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App& command =
      *app.add_subcommand("verify", "Check recorded histories against the promises");
  command.add_option("DIR", options->directories, "Written by `kestrel bench --history`")
      ->required();
  command.add_flag("--json", options->is_json, "Print one JSON object");
  set_action(command, [options] { return verify_histories(*options); });
}

}  // namespace kestrel
