#include "io/node_routes.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "io/event_loop.h"
#include "io/node_health.h"

namespace kestrel {
namespace {

constexpr WorkerPool kControlPool{1};
constexpr std::size_t kMaxControlBodyBytes = 1 << 20;

std::uint64_t read_resident_bytes() {
  std::uint64_t total_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream{"/proc/self/statm"} >> total_page_count >> resident_page_count;
  return resident_page_count * ::sysconf(_SC_PAGESIZE);
}

nlohmann::json make_status(const ProcessLabels& labels, const Metrics& metrics) {
  nlohmann::json values = nlohmann::json::object();
  for (const auto& [name, metric] : metrics.get_metrics()) {
    values[name] = metric.get_value();
  }
  nlohmann::json histograms = nlohmann::json::object();
  for (const auto& [name, histogram] : metrics.get_histograms()) {
    for (std::size_t index = 0; index < HistogramMetric::kBucketCount; ++index) {
      histograms[name]["upper_bounds"].push_back(HistogramMetric::get_upper_bound(index));
      histograms[name]["counts"].push_back(histogram.get_count(index));
    }
  }
  const NodeHealth health = assess_health(metrics, read_clocks().monotonic);
  return {{"name", labels.name},
          {"role", labels.role},
          {"state", health.state},
          {"healthy", health.is_healthy},
          {"pid", ::getpid()},
          {"resident_bytes", read_resident_bytes()},
          {"monotonic_us", read_clocks().monotonic.time_since_epoch() / 1us},
          {"metrics", std::move(values)},
          {"histograms", std::move(histograms)}};
}

struct BaseUnitMetric {
  std::string name;
  double divisor = 1;
};

/// Metrics are integers, but Prometheus expects durations in seconds.
BaseUnitMetric convert_to_base_unit(const std::string& name) {
  constexpr std::string_view kSuffix = "_microseconds";
  if (!name.ends_with(kSuffix)) {
    return {name};
  }
  return {name.substr(0, name.size() - kSuffix.size()) + "_seconds", 1e6};
}

/// Splits a metric name of the form name{key="value"}.
std::pair<std::string, std::optional<prometheus::ClientMetric::Label>> split_label(
    const std::string& text) {
  const std::size_t key_offset = text.find('{') + 1;
  if (key_offset == 0) {
    return {text, std::nullopt};
  }
  const std::size_t value_offset = text.find('"') + 1;
  return {text.substr(0, key_offset - 1),
          {{text.substr(key_offset, text.find('=') - key_offset),
            text.substr(value_offset, text.rfind('"') - value_offset)}}};
}

prometheus::ClientMetric::Histogram make_prometheus_histogram(const HistogramMetric& histogram,
                                                              double divisor) {
  prometheus::ClientMetric::Histogram result;
  for (std::size_t index = 0; index < HistogramMetric::kBucketCount; ++index) {
    result.sample_count += histogram.get_count(index);
    result.bucket.push_back(
        {result.sample_count, HistogramMetric::get_upper_bound(index) / divisor});
  }
  result.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  result.sample_sum = histogram.get_sum() / divisor;
  return result;
}

std::string format_prometheus_metrics(const ProcessLabels& labels, const Metrics& metrics,
                                      const std::filesystem::path& data_directory) {
  std::vector<prometheus::MetricFamily> families;
  const auto add_family = [&](const std::string& labeled_name, const char* help, MetricType type,
                              double value) {
    const auto [name, label] = split_label(labeled_name);
    const auto [exported_name, divisor] = convert_to_base_unit(name);
    prometheus::ClientMetric sample;
    sample.label = {{"node", labels.name}, {"role", labels.role}};
    if (!labels.host.empty()) {
      sample.label.push_back({"host", labels.host});
    }
    if (label) {
      sample.label.push_back(*label);
    }
    sample.counter.value = value / divisor;
    sample.gauge.value = value / divisor;
    const auto family_type = type == MetricType::kCounter ? prometheus::MetricType::Counter
                                                          : prometheus::MetricType::Gauge;
    // Metrics are sorted by name, so a family's members are adjacent.
    if (families.empty() || families.back().name != "kestrel_" + exported_name) {
      families.push_back({"kestrel_" + exported_name, help, family_type});
    }
    families.back().metric.push_back(sample);
  };
  for (const auto& [name, metric] : metrics.get_metrics()) {
    add_family(name, metric.get_help(), metric.get_type(), metric.get_value());
  }
  for (const auto& [name, histogram] : metrics.get_histograms()) {
    add_family(name, histogram.get_help(), MetricType::kGauge, 0);
    families.back().type = prometheus::MetricType::Histogram;
    families.back().metric.front().histogram =
        make_prometheus_histogram(histogram, convert_to_base_unit(name).divisor);
  }
  const NodeHealth health = assess_health(metrics, read_clocks().monotonic);
  add_family("healthy", "1 if GET /health succeeds", MetricType::kGauge, health.is_healthy);
  add_family("resident_bytes", "Resident memory", MetricType::kGauge, read_resident_bytes());
  std::error_code error;
  if (const auto space = std::filesystem::space(data_directory, error); !error) {
    add_family("disk_free_bytes", "Space available to the data directory", MetricType::kGauge,
               space.available);
    add_family("disk_size_bytes", "Size of the data directory's file system", MetricType::kGauge,
               space.capacity);
  }
  add_family("state", "1, with the node's state as a label", MetricType::kGauge, 1);
  families.back().metric.front().label.push_back({"state", health.state});
  return prometheus::TextSerializer{}.Serialize(families);
}

/// A misspelled source would match nothing and so inject no fault.
Result<FaultRules> validate_sources(const Deployment& deployment, const FaultRules& rules) {
  for (const FaultRule& rule : rules.rules) {
    for (const std::string& name : rule.sources) {
      const auto has_name = [&](const NodeConfig& node) { return matches_source(name, node.id); };
      if (name != get_role_name(Role::kTool) && std::ranges::none_of(deployment.nodes, has_name)) {
        return make_error("source \"{}\" is neither a node nor a role of this cluster", name);
      }
    }
  }
  return rules;
}

}  // namespace

void add_status_routes(HttpRouter& router, const ProcessLabels& labels, const Metrics& metrics,
                       const std::filesystem::path& data_directory) {
  const auto add_route = [&](const char* path, const auto& make_response) {
    router.add_route("GET", path, {.handler = make_response, .is_public = true});
  };
  add_route("/health", [&metrics](const ReceivedRequest&) {
    const NodeHealth health = assess_health(metrics, read_clocks().monotonic);
    return make_json_response(health.is_healthy ? 200 : 503,
                              {{"healthy", health.is_healthy}, {"state", health.state}});
  });
  router.routes.at({"GET", "/health"}).is_external = true;  // A command probes it.
  add_route("/status", [labels, &metrics](const ReceivedRequest&) {
    return make_json_response(200, make_status(labels, metrics));
  });
  add_route("/metrics", [labels, &metrics, data_directory](const ReceivedRequest&) {
    return HttpResponse{.body = format_prometheus_metrics(labels, metrics, data_directory),
                        .headers = {{"Content-Type", "text/plain; version=0.0.4"}}};
  });
}

void add_action_route(HttpRouter& router, const std::string& path,
                      std::function<Result<>()> action) {
  const auto run_action = [action = std::move(action)](const ReceivedRequest&) {
    const Result<> result = action();
    return result ? make_json_response(200, nlohmann::json::object())
                  : make_error_response(409, result.error().message);
  };
  router.add_route(
      "POST", path,
      {.handler = run_action, .pool = &kControlPool, .max_body_bytes = kMaxControlBodyBytes});
}

void add_stall_route(HttpRouter& router, EventLoop& loop) {
  const auto copy_stalls = [&loop](const ReceivedRequest&) {
    HttpResponse response{.headers = {{"Content-Type", "application/octet-stream"}}};
    loop.execute_task([&] {
      const Bytes bytes = loop.get_stall_log().get_bytes();
      response.body.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    });
    return response;
  };
  router.add_route("GET", "/stalls", {.handler = copy_stalls, .pool = &kControlPool});
}

void add_fault_route(HttpRouter& router, const Deployment& deployment, EventLoop& loop,
                     NetworkTransport& transport) {
  const auto set_rules = [&](const ReceivedRequest& request) {
    if (!deployment.fault_injection) {
      return make_error_response(403, "the config does not set fault_injection = true");
    }
    const auto rules = parse_fault_rules(request.body).and_then([&](const FaultRules& parsed) {
      return validate_sources(deployment, parsed);
    });
    if (!rules) {
      return make_error_response(400, rules.error().message);
    }
    if (!loop.execute_task([&] { transport.set_fault_rules(*rules); })) {
      return make_error_response(503, "the node is stopping");
    }
    spdlog::warn("fault rules set to {}", format_fault_rules(*rules));
    return make_json_response(200, {{"rule_count", rules->rules.size()}});
  };
  router.add_route(
      "PUT", "/faults",
      {.handler = set_rules, .pool = &kControlPool, .max_body_bytes = kMaxControlBodyBytes});
}

}  // namespace kestrel
