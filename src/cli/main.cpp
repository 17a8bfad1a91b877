#include <csignal>
#include <exception>

#include "cli/admin_command.h"
#include "cli/bench_command.h"
#include "cli/cluster_command.h"
#include "cli/doctor_command.h"
#include "cli/journal_command.h"
#include "cli/node_command.h"
#include "cli/verify_command.h"

int main(int argc, char** argv) {
  // A write to a closed socket or beyond RLIMIT_FSIZE must fail instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  CLI::App app{"Exchange front end with gateway-local pre-trade risk checks", "kestrel"};
  app.set_version_flag("--version", "kestrel " KESTREL_VERSION);
  app.require_subcommand(1);
  kestrel::add_cluster_command(app);
  kestrel::add_bench_command(app);
  kestrel::add_verify_command(app);
  kestrel::add_admin_commands(app);
  kestrel::add_journal_command(app);
  kestrel::add_node_commands(app);
  kestrel::add_doctor_command(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return EXIT_FAILURE;
  }
  return EXIT_SUCCESS;
}
