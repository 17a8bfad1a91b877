#include "io/node_routes.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "io/event_loop.h"
#include "io/http_server.h"
#include "io/node_health.h"

namespace kestrel {
namespace {

using httplib::Request;
using httplib::Response;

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

std::string format_prometheus_metrics(const ProcessLabels& labels, const Metrics& metrics) {
  std::vector<prometheus::MetricFamily> families;
  const auto add_family = [&](const std::string& name, const char* help, MetricType type,
                              double value) {
    const auto [exported_name, divisor] = convert_to_base_unit(name);
    prometheus::ClientMetric sample;
    sample.label = {{"node", labels.name}, {"role", labels.role}};
    sample.counter.value = value / divisor;
    sample.gauge.value = value / divisor;
    const auto family_type = type == MetricType::kCounter ? prometheus::MetricType::Counter
                                                          : prometheus::MetricType::Gauge;
    families.push_back({"kestrel_" + exported_name, help, family_type, {sample}});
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

void add_status_routes(httplib::Server& router, const ProcessLabels& labels,
                       const Metrics& metrics) {
  router.Get("/health", [&metrics](const Request&, Response& response) {
    const NodeHealth health = assess_health(metrics, read_clocks().monotonic);
    set_json_response(response, health.is_healthy ? 200 : 503,
                      {{"healthy", health.is_healthy}, {"state", health.state}});
  });
  router.Get("/status", [labels, &metrics](const Request&, Response& response) {
    set_json_response(response, 200, make_status(labels, metrics));
  });
  router.Get("/metrics", [labels, &metrics](const Request&, Response& response) {
    response.set_content(format_prometheus_metrics(labels, metrics), "text/plain; version=0.0.4");
  });
}

void add_action_route(httplib::Server& router, const std::string& path,
                      const Deployment& deployment, std::function<Result<>()> action) {
  router.Post(
      path, [&deployment, action = std::move(action)](const Request& request, Response& response) {
        if (!authorize_request(request, deployment.admin_token, response)) {
          return;
        }
        if (const Result<> result = action()) {
          set_json_response(response, 200, nlohmann::json::object());
        } else {
          set_error_response(response, 409, result.error().message);
        }
      });
}

void add_fault_route(httplib::Server& router, const Deployment& deployment, EventLoop& loop,
                     NetworkTransport& transport) {
  router.Put("/faults", [&](const Request& request, Response& response) {
    if (!authorize_request(request, deployment.admin_token, response)) {
      return;
    }
    if (!deployment.fault_injection) {
      set_error_response(response, 403, "the config does not set fault_injection = true");
      return;
    }
    const auto rules = parse_fault_rules(request.body).and_then([&](const FaultRules& parsed) {
      return validate_sources(deployment, parsed);
    });
    if (!rules) {
      set_error_response(response, 400, rules.error().message);
    } else if (loop.execute_task([&] { transport.set_fault_rules(*rules); })) {
      spdlog::warn("fault rules set to {}", format_fault_rules(*rules));
      set_json_response(response, 200, {{"rule_count", rules->rules.size()}});
    } else {
      set_error_response(response, 503, "the node is stopping");
    }
  });
}

}  // namespace kestrel
