#include "io/json_logging.h"

#include <fcntl.h>
#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/file_descriptor.h"
#include "core/time.h"

namespace kestrel {
namespace {

constexpr std::size_t kQueueCapacity = 2048;
constexpr Duration kDrainTimeout = 1s;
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

/// Bypasses stdio, whose lock a blocked write would hold against every other thread.
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  }
  void flush_() override {}
};

}  // namespace

JsonLogging::JsonLogging(const std::string& node_name)
    : previous_logger_{spdlog::default_logger()} {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFlag>('*').set_pattern(kPattern);
  const auto thread_pool = std::make_shared<spdlog::details::thread_pool>(kQueueCapacity, 1);
  thread_pool_ = thread_pool;
  auto logger = std::make_shared<spdlog::async_logger>(
      node_name, std::make_shared<StandardErrorSink>(), thread_pool,
      spdlog::async_overflow_policy::overrun_oldest);
  logger->set_formatter(std::move(formatter));
  spdlog::set_default_logger(std::move(logger));
}

JsonLogging::~JsonLogging() {
  // The logger outlives the pool's thread, which writes through it.
  std::packaged_task<void()> drain_queue{
      [logger = spdlog::default_logger(), pool = std::move(thread_pool_)]() mutable {
        pool.reset();
      }};
  spdlog::set_default_logger(previous_logger_);
  const std::future<void> completion = drain_queue.get_future();
  std::thread thread{std::move(drain_queue)};
  if (completion.wait_for(kDrainTimeout) == std::future_status::ready) {
    thread.join();
    return;
  }
  thread.detach();
  // The process's last error message must not block either.
  const FileDescriptor null_device{::open("/dev/null", O_WRONLY | O_CLOEXEC)};
  ::dup2(null_device.get(), STDERR_FILENO);
}

}  // namespace kestrel
