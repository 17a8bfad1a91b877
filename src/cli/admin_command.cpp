#include "cli/admin_command.h"

#include <pwd.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "admin/access/access_control.h"
#include "admin/actions/request_id.h"
#include "cli/order_download.h"
#include "cli/trade_download.h"
#include "config/csv_reader.h"
#include "config/whole_file.h"
#include "inspection/text_output.h"

namespace kestrel {
namespace {

using admin::ApiClient;
using admin::Endpoint;
using admin::EndpointKind;

struct CommandOptions {
  admin::ClientOptions client;
  admin::DownloadOptions download;
  Json values = Json::object();  // As typed: the admin node validates them, and records refusals.
  bool is_json = false;
};

void add_client_options(CLI::App& command, admin::ClientOptions& options) {
  command.add_option("--config", options.config_path,
                     "cluster.toml, or its directory (default: KESTREL_CONFIG)");
  command
      .add_option("--url", options.urls,
                  "Admin nodes, separated by commas (default: KESTREL_ADMIN_URL); the token is in "
                  "KESTREL_ADMIN_TOKEN")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--timeout", options.timeout_seconds, "Seconds for which to retry")
      ->capture_default_str()
      ->check(CLI::Range(0.1, 86'400.0));
}

std::string get_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

/// --config selects the cluster by itself, because the variables may name another. A token is never
/// replaced by that cluster's admin_token: its holder would silently get an administrator's rights.
Result<ApiClient> create_client(admin::ClientOptions options) {
  options.token = get_variable("KESTREL_ADMIN_TOKEN");
  if (!options.config_path.empty()) {
    const auto deployment = load_deployment(options.config_path);
    KESTREL_RETURN_IF_ERROR(deployment);
    if (!options.token.empty() && !admin::is_issued_token(*deployment, options.token)) {
      return make_error(
          "the token in KESTREL_ADMIN_TOKEN is retired, or not of the cluster in {}; unset it to "
          "use that cluster's admin_token",
          deployment->config_path.native());
    }
  } else {
    options.config_path = get_variable("KESTREL_CONFIG");
    if (const std::string urls = get_variable("KESTREL_ADMIN_URL");
        options.urls.empty() && !urls.empty()) {
      boost::split(options.urls, urls, boost::is_any_of(","), boost::token_compress_on);
      std::erase(options.urls, "");
    }
  }
  return ApiClient::create(std::move(options));
}

/// A required parameter is positional. Any other is an option, with hyphens for underscores.
void add_parameter(CLI::App& command, const admin::Parameter& parameter, Json& values) {
  std::string name = parameter.name;
  if (!parameter.is_required) {
    std::ranges::replace(name, '_', '-');
    name = fmt::format("--{}", name);
  }
  const auto set_value = [&](const auto& value) { values[parameter.name] = value; };
  if (parameter.is_flag) {
    command.add_flag_callback(name, [set_value] { set_value(true); }, parameter.help);
  } else if (std::holds_alternative<admin::AccountIds>(parameter.prototype)) {
    command.add_option_function<std::vector<std::string>>(name, set_value, parameter.help)
        ->required();
  } else {
    command.add_option_function<std::string>(name, set_value, parameter.help)
        ->required(parameter.is_required);
  }
}

Result<std::string> read_upload(Json& values) {
  const std::filesystem::path path = values.at("file").get<std::string>();
  values["file"] = path.filename().string();
  std::error_code error;
  if (const auto size = std::filesystem::file_size(path, error);
      !error && size > admin::kMaxUploadBytes) {
    return make_error("{} has {} bytes; the limit is {}", path.native(), size,
                      admin::kMaxUploadBytes);
  }
  return read_whole_file(path);
}

void add_action_defaults(Json& values) {
  values.emplace("request_id", admin::generate_request_id());
  if (const passwd* user = ::getpwuid(::getuid())) {
    values.emplace("operator", user->pw_name);
  }
}

bool has_result(const HttpResponse& response) {
  return response.status == 200 || response.status == admin::kNotCopied.http_status;
}

/// Fails for a refusal, for an action that is not copied, and if the output cannot be written.
Result<> print_response(const HttpResponse& response, bool is_json) {
  if (is_json || response.get_header_value("Content-Type") == "text/csv") {
    std::fputs(response.body.c_str(), stdout);
  } else if (has_result(response)) {
    Json body = Json::parse(response.body);
    if (response.status != 200) {
      body.erase("error");  // It goes to standard error.
    }
    std::fputs(format_report(body).c_str(), stdout);
  }
  return response.status == 200 ? flush_output() : make_error("{}", get_error_message(response));
}

void print_warnings(const HttpResponse& response, const Json& values) {
  const Json body = Json::parse(response.body, nullptr, false);
  if (body.contains("truncated")) {
    fmt::print(stderr, "warning: older rows are omitted; raise --limit to list them\n");
  }
  if (body.contains("ignored_columns")) {
    warn_of_ignored_columns(values.value("file", ""),
                            body["ignored_columns"].get<std::vector<std::string>>());
  }
}

Result<> run_endpoint(const Endpoint& endpoint, const CommandOptions& options) {
  auto client = create_client(options.client);
  KESTREL_RETURN_IF_ERROR(client);
  Json values = options.values;
  if (std::holds_alternative<Endpoint::PageHandler>(endpoint.handler)) {
    return admin::download_trades(*client, endpoint, values, options.download);
  }
  if (std::holds_alternative<Endpoint::OrderPageHandler>(endpoint.handler)) {
    return admin::download_orders(*client, endpoint, values, options.download.output_path);
  }
  const auto upload = endpoint.kind == EndpointKind::kUpload ? read_upload(values) : std::string{};
  KESTREL_RETURN_IF_ERROR(upload);
  if (endpoint.kind != EndpointKind::kQuery) {
    add_action_defaults(values);
    KESTREL_RETURN_IF_ERROR(admin::check_request_id_encoding(values["request_id"]));
  }
  const auto response = endpoint.is_ordered()
                            ? client->call_ordered_endpoint(endpoint, values, *upload)
                            : client->call_endpoint(endpoint, values, *upload);
  if (endpoint.kind == EndpointKind::kQuery || (response && !has_result(*response))) {
    KESTREL_RETURN_IF_ERROR(response);
    return print_response(*response, options.is_json).map([&] {
      print_warnings(*response, values);
    });
  }
  // Exit code 1 would say that nothing has changed.
  const Result<> result = response.and_then(
      [&](const HttpResponse& reply) { return print_response(reply, options.is_json); });
  if (!result) {
    constexpr int kUnknownOutcomeExitCode = 2;
    print_error(fmt::format(
        "{}\n{}. Repeat the command with --request-id {}{}", result.error().message,
        response ? "The action was applied" : "The outcome is unknown",
        format_json(values["request_id"]),
        values.contains("issue_time") ? " --issue-time " + values.value("issue_time", "") : ""));
    throw CLI::RuntimeError{kUnknownOutcomeExitCode};
  }
  print_warnings(*response, values);
  return {};
}

void add_endpoint_command(CLI::App& group_command, const Endpoint& endpoint) {
  const auto options = std::make_shared<CommandOptions>();
  auto& command = *group_command.add_subcommand(endpoint.name, endpoint.help);
  for (const admin::Parameter& parameter : endpoint.parameters) {
    add_parameter(command, parameter, options->values);
  }
  if (std::holds_alternative<Endpoint::JsonHandler>(endpoint.handler)) {
    command.add_flag("--json", options->is_json, "Print the API's response");
  } else if (!std::holds_alternative<Endpoint::FileHandler>(endpoint.handler)) {
    auto* output = command.add_option("--output", options->download.output_path,
                                      "File to write (default: standard output)");
    if (std::holds_alternative<Endpoint::PageHandler>(endpoint.handler)) {
      command
          .add_flag("--resume", options->download.should_resume,
                    "Continue after the file's last whole row")
          ->needs(output);
    }
  }
  add_client_options(command, options->client);
  set_action(command, [&endpoint, options] { return run_endpoint(endpoint, *options); });
}

void add_console_command(CLI::App& app) {
  const auto options = std::make_shared<admin::ClientOptions>();
  auto& command =
      *app.add_subcommand("console", "Print the web console's address, with the admin token");
  add_client_options(command, *options);
  set_action(command, [options] {
    return create_client(*options)
        .and_then([](ApiClient client) { return client.find_console_url(); })
        .map([](const std::string& url) { fmt::print("{}\n", url); });
  });
}

}  // namespace

void add_admin_commands(CLI::App& app) {
  for (const admin::EndpointGroup& group : admin::get_endpoint_groups()) {
    auto& group_command = *app.add_subcommand(group.name, group.help);
    group_command.require_subcommand(1);
    for (const Endpoint& endpoint : group.endpoints) {
      add_endpoint_command(group_command, endpoint);
    }
  }
  add_console_command(app);
}

}  // namespace kestrel
