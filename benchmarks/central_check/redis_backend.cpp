#include <endian.h>
#include <fmt/compile.h>
#include <hiredis/hiredis.h>

#include <boost/circular_buffer.hpp>
#include <thread>

#include "central_check/backends.h"
#include "cluster/process.h"

namespace kestrel::central_check {
namespace {

// KEYS[1] is an array of big-endian funds. ARGV has a bit offset and an increment for each
// operation. Amounts stay strings, because Lua's numbers are exact only to 2^53, and one BITFIELD
// call applies the whole batch, because each redis.call costs more than an operation does. Returns
// the indexes of the operations that would have made their counter negative.
constexpr const char* kScript = R"(
local input, arguments, count = ARGV, {}, 0
for index = 1, #input, 2 do
  arguments[count + 1] = 'INCRBY'
  arguments[count + 2] = 'u63'
  arguments[count + 3] = input[index]
  arguments[count + 4] = input[index + 1]
  count = count + 4
end
local results = redis.call('BITFIELD', KEYS[1], 'OVERFLOW', 'FAIL', unpack(arguments))
local refused_indexes = {}
for index = 1, #results do
  if not results[index] then
    refused_indexes[#refused_indexes + 1] = index - 1
  end
end
return refused_indexes
)";

constexpr const char* kFundsKey = "funds";
constexpr std::size_t kMaxBatchSize = 1024;  // Lua's unpack returns at most 8,000 values.
constexpr std::size_t kPipelineDepth = 4;
constexpr Duration kConnectTimeout = 20s;

using Connection = std::unique_ptr<redisContext, decltype(&redisFree)>;
using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;

Reply adopt_reply(void* reply) { return {static_cast<redisReply*>(reply), freeReplyObject}; }

std::string get_socket_path(const Deployment& deployment) {
  return fmt::format("{}/{}-central.sock", kSharedMemoryDirectory, deployment.shared_memory_prefix);
}

/// Returns the offset of the low 63 bits of the counter that `operation` changes.
std::size_t get_bit_offset(const Operation& operation) {
  return 8 * operation.account_index * sizeof(Money) + 1;
}

/// An empty `script_hash` selects the plain command.
///
/// A failure of Redis loses the balances, so it ends the gateway, and with it the measurement.
class RedisClient final : public CheckClient {
 public:
  RedisClient(Connection connection, std::string script_hash, Metrics& metrics)
      : connection_{std::move(connection)},
        script_hash_{std::move(script_hash)},
        batch_count_{add_batch_counter(metrics)} {}

  std::size_t send_operations(std::span<const Operation> operations,
                              MonotonicTime /*now*/) override {
    while (in_flight_count_ < operations.size() && !batch_sizes_.full()) {
      const std::size_t count = std::min(operations.size() - in_flight_count_, kMaxBatchSize);
      if (count < kMaxBatchSize && !batch_sizes_.empty()) {
        break;
      }
      append_call(operations.subspan(in_flight_count_, count));
      batch_sizes_.push_back(count);
      in_flight_count_ += count;
      batch_count_.add();
    }
    check_status(redisBufferWrite(connection_.get(), nullptr));
    return in_flight_count_;
  }

  void receive_verdicts(std::vector<Verdict>& verdicts) override {
    if (batch_sizes_.empty()) {
      return;
    }
    check_status(redisBufferRead(connection_.get()));
    while (const Reply reply = take_reply()) {
      KESTREL_ASSERT(reply->type == REDIS_REPLY_ARRAY, "Redis replied: {}",
                     std::string_view(reply->str, reply->len));
      append_verdicts(*reply, verdicts);
      in_flight_count_ -= batch_sizes_.front();
      batch_sizes_.pop_front();
    }
  }

 private:
  void append_verdicts(const redisReply& reply, std::vector<Verdict>& verdicts) const {
    const std::size_t first_index = verdicts.size();
    verdicts.resize(first_index + batch_sizes_.front(), Verdict::kApplied);
    for (std::size_t index = 0; index < reply.elements; ++index) {
      const redisReply& element = *reply.element[index];
      if (!script_hash_.empty()) {
        verdicts.at(first_index + element.integer) = Verdict::kRefused;
      } else if (element.type == REDIS_REPLY_NIL) {
        verdicts.at(first_index + index) = Verdict::kRefused;
      }
    }
  }

  // Encodes the command into a reused buffer, because hiredis's formatter allocates.
  void append_call(std::span<const Operation> operations) {
    using Prefix = std::array<std::string_view, 4>;
    const bool uses_script = !script_hash_.empty();
    const Prefix prefix = uses_script ? Prefix{"EVALSHA", script_hash_, "1", kFundsKey}
                                      : Prefix{"BITFIELD", kFundsKey, "OVERFLOW", "FAIL"};
    command_.clear();
    fmt::format_to(fmt::appender{command_}, FMT_COMPILE("*{}\r\n"),
                   prefix.size() + (uses_script ? 2 : 4) * operations.size());
    for (const std::string_view argument : prefix) {
      append_argument(argument);
    }
    for (const Operation& operation : operations) {
      if (!uses_script) {
        append_argument("INCRBY");
        append_argument("u63");
      }
      const fmt::format_int offset{get_bit_offset(operation)};
      const fmt::format_int increment{operation.increment.units};
      append_argument({offset.data(), offset.size()});
      append_argument({increment.data(), increment.size()});
    }
    check_status(redisAppendFormattedCommand(connection_.get(), command_.data(), command_.size()));
  }

  void append_argument(std::string_view text) {
    fmt::format_to(fmt::appender{command_}, FMT_COMPILE("${}\r\n{}\r\n"), text.size(), text);
  }

  /// Returns nullptr if no whole reply has been read.
  Reply take_reply() {
    void* reply = nullptr;
    check_status(redisGetReplyFromReader(connection_.get(), &reply));
    return adopt_reply(reply);
  }

  void check_status(int status) const {
    KESTREL_ASSERT(status == REDIS_OK, "the Redis connection failed: {}", connection_->errstr);
  }

  Connection connection_;
  std::string script_hash_;
  Metric& batch_count_;
  fmt::memory_buffer command_;
  boost::circular_buffer<std::size_t> batch_sizes_{kPipelineDepth};  // Of the calls in flight.
  std::size_t in_flight_count_ = 0;
};

Result<Connection> connect_with_retry(const std::string& path,
                                      redisContext* (*connect_socket)(const char*)) {
  const MonotonicTime deadline = read_clocks().monotonic + kConnectTimeout;
  while (true) {
    Connection connection{connect_socket(path.c_str()), redisFree};
    if (connection->err == 0) {
      return connection;
    }
    if (read_clocks().monotonic >= deadline) {
      return make_error("cannot connect to Redis at {}: {}", path, connection->errstr);
    }
    std::this_thread::sleep_for(10ms);
  }
}

/// Runs one command on a blocking connection, and returns the text of its reply.
Result<std::string> run_command(redisContext& connection, const char* format, auto... arguments) {
  const Reply reply = adopt_reply(redisCommand(&connection, format, arguments...));
  if (!reply || reply->type == REDIS_REPLY_ERROR) {
    return make_error("Redis command \"{}\" failed: {}", format,
                      reply ? reply->str : connection.errstr);
  }
  return std::string{std::string_view(reply->str, reply->len)};
}

std::vector<std::uint64_t> encode_initial_funds(const Genesis& genesis) {
  std::vector<std::uint64_t> counters;
  for (const Money funds : make_initial_funds(genesis)) {
    counters.push_back(htobe64(funds.units));
  }
  return counters;
}

}  // namespace

Result<ServiceHandle> start_redis_service(const Deployment& deployment, std::optional<int> cpu) {
  const std::filesystem::path directory = deployment.get_directory();
  KESTREL_RETURN_IF_ERROR(spawn_process({.arguments = {"/usr/bin/setpriv",
                                                       "--pdeathsig",
                                                       "KILL",
                                                       "redis-server",
                                                       "--port",
                                                       "0",
                                                       "--unixsocket",
                                                       get_socket_path(deployment),
                                                       "--unixsocketperm",
                                                       "600",
                                                       "--dir",
                                                       directory,
                                                       "--save",
                                                       "",
                                                       "--appendonly",
                                                       "no",
                                                       "--latency-tracking",
                                                       "no",
                                                       "--slowlog-log-slower-than",
                                                       "-1"},
                                         .pid_path = directory / "redis.pid",
                                         .log_path = directory / "redis.log",
                                         .cpus = cpu ? std::vector{*cpu} : std::vector<int>{}}));
  return ServiceHandle{};
}

Result<std::unique_ptr<CheckClient>> open_redis_client(const Deployment& deployment,
                                                       const NodeContext& context,
                                                       bool uses_script) {
  const std::string path = get_socket_path(deployment);
  const auto setup_connection = connect_with_retry(path, redisConnectUnix);
  KESTREL_RETURN_IF_ERROR(setup_connection);
  const std::vector<std::uint64_t> counters = encode_initial_funds(context.genesis);
  KESTREL_RETURN_IF_ERROR(run_command(**setup_connection, "SETNX %s %b", kFundsKey, counters.data(),
                                      std::span{counters}.size_bytes()));
  const auto script_hash = run_command(**setup_connection, "SCRIPT LOAD %s", kScript);
  KESTREL_RETURN_IF_ERROR(script_hash);
  auto connection = connect_with_retry(path, redisConnectUnixNonBlock);
  KESTREL_RETURN_IF_ERROR(connection);
  return std::make_unique<RedisClient>(std::move(*connection), uses_script ? *script_hash : "",
                                       context.metrics);
}

}  // namespace kestrel::central_check
