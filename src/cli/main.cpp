#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <exception>

#include "cli/admin_command.h"
#include "cli/bench_command.h"
#include "cli/cluster_command.h"
#include "cli/command_line.h"
#include "cli/doctor_command.h"
#include "cli/journal_command.h"
#include "cli/migrate_command.h"
#include "cli/node_command.h"
#include "cli/standby_command.h"
#include "cli/verify_command.h"

namespace {

/// Gives each closed standard stream a descriptor on which writes fail. Otherwise the next file or
/// socket would take its number, and receive the output.
void reserve_standard_descriptors() {
  for (int descriptor = STDIN_FILENO; descriptor <= STDERR_FILENO; ++descriptor) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open("/dev/null", O_RDONLY);
    }
  }
}

int run_command(int argc, char** argv) {
  CLI::App app{"Exchange front end with gateway-local pre-trade risk checks", "kestrel"};
  app.set_version_flag("--version", "kestrel " KESTREL_VERSION);
  app.require_subcommand(1);
  kestrel::add_cluster_command(app);
  kestrel::add_standby_command(app);
  kestrel::add_bench_command(app);
  kestrel::add_verify_command(app);
  kestrel::add_admin_commands(app);
  kestrel::add_journal_command(app);
  kestrel::add_migrate_command(app);
  kestrel::add_node_commands(app);
  kestrel::add_doctor_command(app);

  try {
    return kestrel::run_application(app, argc, argv);
  } catch (const std::exception& error) {
    kestrel::print_error(error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace

int main(int argc, char** argv) {
  // A write to a closed socket or beyond RLIMIT_FSIZE must fail instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  reserve_standard_descriptors();

  const int exit_code = run_command(argc, argv);
  if (const auto result = kestrel::flush_output(); !result && exit_code == EXIT_SUCCESS) {
    kestrel::print_error(result.error().message);
    return EXIT_FAILURE;
  }
  return exit_code;
}
