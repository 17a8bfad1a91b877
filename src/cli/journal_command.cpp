#include "cli/journal_command.h"

#include "inspection/journal_inspection.h"
#include "inspection/text_output.h"
#include "migrate/migration.h"
#include "storage/posix_disk.h"

namespace kestrel {
namespace {

struct JournalCommandOptions {
  std::filesystem::path data_directory;
  JournalSelection selection;
  bool should_verify = false;
  bool is_json = false;
};
using OptionsPointer = std::shared_ptr<JournalCommandOptions>;

CLI::App& add_reader_command(CLI::App& parent, const char* name, const char* help,
                             const OptionsPointer& options,
                             std::function<Result<>(DiskReader&)> action) {
  auto& command = *parent.add_subcommand(name, help);
  command.add_option("data_directory", options->data_directory, "Such as DIR/data/sequencer-0")
      ->required();
  command.add_flag("--json", options->is_json, "Print JSON, one object a line");
  set_action(command, [options, action = std::move(action)]() -> Result<> {
    KESTREL_RETURN_IF_ERROR(migrate::check_is_migrated(options->data_directory));
    return open_posix_disk_reader(options->data_directory).and_then([&](const auto& disk) {
      return action(*disk);
    });
  });
  return command;
}

void add_summary_command(CLI::App& parent) {
  const auto options = std::make_shared<JournalCommandOptions>();
  const auto print_summary = [options](DiskReader& disk) {
    return summarize_journals(disk, options->should_verify).map([&](const Json& summary) {
      fmt::print("{}", options->is_json ? format_json(summary) + "\n" : format_report(summary));
    });
  };
  add_reader_command(parent, "summary", "Show each journal's range and size", options,
                     print_summary)
      .add_flag("--verify", options->should_verify, "Check every record's checksum");
}

void add_dump_command(CLI::App& parent, const char* name, const char* help,
                      decltype(&visit_log_messages) visit_rows) {
  const auto options = std::make_shared<JournalCommandOptions>();
  const auto print_row = [options](const Json& row) {
    const std::string line = options->is_json ? format_json(row) : format_fields(row);
    return std::puts(line.c_str()) < 0 ? make_errno_error("cannot write the output") : Result<>{};
  };
  auto& command = add_reader_command(parent, name, help, options, [=](DiskReader& disk) {
    return visit_rows(disk, options->selection, print_row).map([](TrimPoint trim_point) {
      if (trim_point) {
        fmt::print(stderr, "warning: the output is partial; the rows before {} have been trimmed\n",
                   *trim_point);
      }
    });
  });
  command.add_option("--first", options->selection.first, "First log index or sequence");
  command.add_option("--last", options->selection.last, "Last log index or sequence");
  command.add_option_function<std::uint32_t>(
      "--account-id",
      [options](std::uint32_t id) { options->selection.account_id = AccountId{id}; },
      "Only this account's rows");
}

}  // namespace

void add_journal_command(CLI::App& app) {
  auto& command =
      *app.add_subcommand("journal", "Inspect a replica's journals, also while it runs");
  command.require_subcommand(1);
  add_summary_command(command);
  add_dump_command(command, "log", "Print the committed messages of the replicated log",
                   visit_log_messages);
  add_dump_command(command, "trades", "Print the events of the trade journal", visit_stream_events);
}

}  // namespace kestrel
