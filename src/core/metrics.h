#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "core/histogram_metric.h"

namespace kestrel {

enum class MetricType : std::uint8_t { kCounter, kGauge };

/// A value that one thread writes, without a locked instruction, and any thread reads.
class Metric {
 public:
  Metric(MetricType type, const char* help) : type_{type}, help_{help} {}

  void add(std::uint64_t amount = 1) { set(get_value() + amount); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }

  [[nodiscard]] std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }
  [[nodiscard]] MetricType get_type() const { return type_; }
  [[nodiscard]] const char* get_help() const { return help_; }

 private:
  std::atomic<std::uint64_t> value_{0};
  MetricType type_;
  const char* help_;
};

/// Everything that a node reports about itself. Registration and enumeration take a mutex, because
/// a channel registers its metrics on first use, while HTTP threads read. Updates take no lock.
/// Registering a name again returns the same metric.
class Metrics {
 public:
  /// `name` follows Prometheus conventions, without the "kestrel_" prefix.
  Metric& add_counter(const std::string& name, const char* help) {
    const std::scoped_lock lock{mutex_};
    return metrics_.try_emplace(name, MetricType::kCounter, help).first->second;
  }
  Metric& add_gauge(const std::string& name, const char* help) {
    const std::scoped_lock lock{mutex_};
    return metrics_.try_emplace(name, MetricType::kGauge, help).first->second;
  }
  HistogramMetric& add_histogram(const std::string& name, const char* help) {
    const std::scoped_lock lock{mutex_};
    return histograms_.try_emplace(name, help).first->second;
  }

  /// `state` is a string literal such as "leader", "backup", "recovering" or "ready".
  void set_state(const char* state, bool is_healthy) {
    state_.store(state, std::memory_order_relaxed);
    is_healthy_.store(is_healthy, std::memory_order_relaxed);
  }

  [[nodiscard]] const char* get_state() const { return state_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_healthy() const { return is_healthy_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::map<std::string, const Metric&> get_metrics() const {
    const std::scoped_lock lock{mutex_};
    return {metrics_.begin(), metrics_.end()};
  }
  [[nodiscard]] std::map<std::string, const HistogramMetric&> get_histograms() const {
    const std::scoped_lock lock{mutex_};
    return {histograms_.begin(), histograms_.end()};
  }
  /// Returns null if `name` is not registered.
  [[nodiscard]] const Metric* find_metric(const std::string& name) const {
    const std::scoped_lock lock{mutex_};
    const auto entry = metrics_.find(name);
    return entry == metrics_.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] const Metric& get_metric(const std::string& name) const {
    const std::scoped_lock lock{mutex_};
    return metrics_.at(name);
  }
  [[nodiscard]] std::uint64_t get_value(const std::string& name) const {
    return get_metric(name).get_value();
  }

 private:
  mutable std::mutex mutex_;  // Guards the structure of both maps.
  std::map<std::string, Metric> metrics_;
  std::map<std::string, HistogramMetric> histograms_;
  std::atomic<const char*> state_{"starting"};
  std::atomic<bool> is_healthy_{false};
};

}  // namespace kestrel
