#include "io/json_logging.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

namespace kestrel {
namespace {

constexpr std::size_t kQueueCapacity = 2048;
constexpr const char* kPattern =
    R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l","node":"%n","message":%*})";

/// Formats the message as a JSON string.
class JsonMessageFlag final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const nlohmann::json text = std::string{message.payload.begin(), message.payload.end()};
    output.append(text.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFlag>();
  }
};

}  // namespace

JsonLogging::JsonLogging(const std::string& node_name)
    : previous_logger_{spdlog::default_logger()} {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('*').set_pattern(kPattern);
  const auto thread_pool = std::make_shared<spdlog::details::thread_pool>(kQueueCapacity, 1);
  thread_pool_ = thread_pool;
  auto logger = std::make_shared<spdlog::async_logger>(
      node_name, std::make_shared<spdlog::sinks::stderr_sink_mt>(), thread_pool,
      spdlog::async_overflow_policy::overrun_oldest);
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
}

JsonLogging::~JsonLogging() {
  const auto logger = spdlog::default_logger();  // Outlives the thread that writes through it.
  spdlog::set_default_logger(previous_logger_);
  thread_pool_.reset();
}

}  // namespace kestrel
