#include <fmt/format.h>

#include "bench/report.h"

namespace kestrel::bench {
namespace {

using Strings = std::vector<std::string>;

double get_number(const Report& object, const char* key) { return object.at(key); }
std::string get_text(const Report& object, const char* key) { return object.at(key); }

std::string join_strings(const Strings& strings) {
  return strings.empty() ? "none" : fmt::format("{}", fmt::join(strings, ", "));
}

template <typename... Arguments>
std::string format_line(std::string_view label, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) {
  return fmt::format("{:<16}{}\n", label,
                     fmt::format(format, std::forward<Arguments>(arguments)...));
}

/// Returns "key value, key value" for an object of numbers.
std::string format_members(const Report& object) {
  Strings members;
  for (const auto& [key, value] : object.items()) {
    members.push_back(
        fmt::format("{} {:.{}f}", key, value.get<double>(), value.is_number_float() ? 1 : 0));
  }
  return join_strings(members);
}

std::string format_p99(const Report& entry) {
  std::string text =
      fmt::format("round-trip p99 {:.1f} us", get_number(entry["round_trip_us"], "p99"));
  if (const Report& accept = entry["accept_latency_us"]; !accept.is_null()) {
    return fmt::format("accept p99 {:.1f} us, {}", get_number(accept, "p99"), text);
  }
  return text;
}

std::string format_load(const Report& report) {
  const auto get_value = [&](const char* key) { return get_number(report, key); };
  return format_line(
             "cluster",
             "{} gateways, {} engines, {} transport, {} stream, {} accounts on {} {} sessions",
             get_value("gateway_count"), get_value("engine_count"), get_text(report, "transport"),
             get_text(report, "stream_transport"), get_value("account_count"),
             get_value("session_count"), get_text(report, "client_transport")) +
         format_line("durability", "{}", get_text(report, "durability")) +
         format_line("workload", "{}, seed {}, {:.1f} s", get_text(report, "workload"),
                     report["seed"].dump(), get_value("duration_seconds")) +
         format_line("rate", "{} orders/s, {} trade reports/s", get_value("orders_per_second"),
                     get_value("trade_reports_per_second")) +
         format_line("sent", "{} ({})", get_value("sent_count"),
                     format_members(report["sent_by_action"])) +
         format_line("outcomes", "accepted {} ({:.1f}% of new), unanswered {}, unavailable {}",
                     get_value("accepted_count"), 100 * get_value("accepted_share"),
                     get_value("unanswered_count"), get_value("unavailable_count")) +
         format_line("rejected", "{}", format_members(report["rejected_by_reason"]));
}

std::string format_latencies(const Report& report) {
  std::string text;
  if (!report["accept_latency_us"].is_null()) {
    text = format_line("accept us", "{}; {:.1f}% under 20 us",
                       format_members(report["accept_latency_us"]),
                       100 * get_number(report, "share_under_20us")) +
           format_line("from schedule", "{}", format_members(report["scheduled_to_accept_us"]));
  }
  if (!report["excess_share"].is_null()) {
    text += format_line("excess", "{:.2f}% over 20 us without a stall of the host to explain it",
                        100 * get_number(report, "excess_share"));
  }
  for (const char* name : {"bystanders", "stress_accounts"}) {
    if (report.contains(name)) {
      text += format_line(name, "{}, unavailable {}", format_p99(report[name]),
                          get_number(report[name], "unavailable_count"));
    }
  }
  for (const auto& [label, stage] : report["stage_latency_us"].items()) {
    text += format_line("  " + label, "{}", format_members(stage));
  }
  if (report.contains("feed")) {
    text += format_line("feed delay us", "{}", format_members(report["feed"]["delay_us"]));
  }
  const Report& second = report["worst_second"];
  const Report& gateway = report["worst_gateway"];
  return text + format_line("round trip us", "{}", format_members(report["round_trip_us"])) +
         format_line("execution ms", "{}", format_members(report["execution_delay_ms"])) +
         format_line("ns a request", "{}", format_members(report["stage_ns_per_request"])) +
         format_line("send delay us", "{}", format_members(report["send_delay_us"])) +
         format_line("worst second", "{}: {}", get_number(second, "second"), format_p99(second)) +
         format_line("worst gateway", "{}: {}", get_number(gateway, "gateway"),
                     format_p99(gateway));
}

std::string format_faults(const Report& report) {
  std::string text;
  for (const Report& fault : report["faults"]) {
    text += format_line("fault", "{}: {}, recovery {:.1f} ms", get_text(fault, "name"),
                        fault["fired"] == true ? "fired" : "DID NOT FIRE",
                        get_number(fault, "recovery_ms"));
    text += format_line("", "evidence: {}", join_strings(fault["evidence"]));
    text += format_line("", "accounts that stayed logged in: {}", format_p99(fault["unaffected"]));
  }
  if (report.contains("surge")) {
    const Report& surge = report["surge"];
    const Report& recovery = surge["recovery_ms"];
    text += format_line("surge", "offered {} orders/s, goodput {} orders/s, {}",
                        get_number(surge, "offered_per_second"),
                        get_number(surge, "goodput_per_second"),
                        recovery.is_null() ? "not back to normal"
                                           : fmt::format("normal after {} ms", recovery.dump()));
  }
  return text;
}

std::string format_cluster(const Report& report) {
  std::map<std::string, std::uint64_t> peak_mebibytes;
  for (const Report& node : report["nodes"]) {
    std::uint64_t& peak = peak_mebibytes[node["role"]];
    peak = std::max(peak, node["peak_resident_bytes"].get<std::uint64_t>() >> 20);
  }
  const Strings reasons = report["not_sustained_because"];
  return format_line("peak RSS MiB", "{}", format_members(peak_mebibytes)) +
         format_line("view changes", "{}", get_number(report, "view_change_count")) +
         format_line("disconnects", "{}", format_members(report["disconnects_by_cause"])) +
         format_line("sustained", "{}", reasons.empty() ? "yes" : "no: " + join_strings(reasons));
}

}  // namespace

std::string format_report(const Report& report) {
  return format_load(report) + format_latencies(report) + format_faults(report) +
         format_cluster(report);
}

}  // namespace kestrel::bench
