#include "cli/doctor_command.h"

#include "doctor/host_measurement.h"
#include "doctor/report_format.h"

namespace kestrel {

void add_doctor_command(CLI::App& app) {
  const auto options = std::make_shared<DoctorOptions>();
  auto& command = *app.add_subcommand("doctor", "Measure whether this host can meet 20 us at p99");
  command
      .add_option("--cpus", options->cpus,
                  "Comma-separated CPUs to load for 3 s; default: all allowed")
      ->delimiter(',');
  command.add_option("--directory", options->directory, "Where to measure fdatasync")
      ->capture_default_str();
  const CLI::Option* json_flag = command.add_flag("--json")->description("Print one JSON object");
  set_action(command, [options, json_flag] {
    return measure_host(*options).map([&](const HostReport& report) {
      const auto format_report = json_flag->as<bool>() ? format_host_json : format_host_text;
      fmt::print("{}", format_report(report, assess_host(report)));
    });
  });
}

}  // namespace kestrel
