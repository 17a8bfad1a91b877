#include "fuzz/fuzz_target.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "core/password.h"

namespace kestrel {
namespace {

bool is_input_trusted = false;

struct ScratchDirectory {
  ScratchDirectory() {
    std::string name = std::filesystem::temp_directory_path() / "kestrel-fuzz-XXXXXX";
    KESTREL_ASSERT(mkdtemp(name.data()) != nullptr, "errno {}", errno);
    path = name;
  }
  ~ScratchDirectory() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

}  // namespace

void abort_with_message(const char* location, const char* condition, fmt::string_view format,
                        fmt::format_args arguments) {
  if (std::exchange(is_input_trusted, false)) {
    throw std::logic_error{condition};
  }
  fmt::print(stderr, "{}: assertion {} failed: {}\n", location, condition,
             fmt::vformat(format, arguments));
  std::abort();
}

namespace fuzz {

std::vector<Target> prepare_targets() {
  spdlog::set_level(spdlog::level::off);
  std::vector<Target> targets{make_fix_target(), make_history_target(), make_session_target()};
  for (const auto& group : {list_codec_targets(), list_feed_targets(), list_file_targets(),
                            list_node_targets(), list_text_targets(), list_wire_targets()}) {
    targets.insert(targets.end(), group.begin(), group.end());
  }
  return targets;
}

void run_with_trusted_input(const std::function<void()>& function) {
  is_input_trusted = true;
  try {
    function();
  } catch (const std::exception& error) {
    spdlog::debug("the node stopped: {}", error.what());
  }
  is_input_trusted = false;
}

const std::filesystem::path& get_scratch_directory() {
  static const ScratchDirectory directory;
  return directory.path;
}

void write_file(const std::filesystem::path& path, Bytes contents) {
  std::ofstream{path, std::ios::binary} << to_text(contents);
}

ByteBuffer to_buffer(std::string_view text) {
  const Bytes bytes = std::as_bytes(std::span{text});
  return {bytes.begin(), bytes.end()};
}

std::string_view to_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void append_chunk(ByteBuffer& output, Bytes chunk) {
  append_value(output, static_cast<std::uint16_t>(chunk.size()));
  append_bytes(output, chunk);
}

ByteBuffer consume_chunk(Bytes& input) {
  const std::size_t size = consume_value<std::uint16_t>(input).value_or(0);
  const Bytes chunk = input.first(std::min(size, input.size()));
  input = input.subspan(input.size() == 1 ? 1 : chunk.size());
  return {chunk.begin(), chunk.end()};  // A copy, so that ASan sees a read beyond its end.
}

Genesis make_genesis(std::uint32_t account_count) {
  Genesis genesis;
  genesis.instruments.push_back(
      {kSymbol, InstrumentId{}, EngineId{}, false, Price{1}, Price{90}, Price{110}, Price{110}});
  for (std::uint32_t id = 1; id <= account_count; ++id) {
    const Username username = *pad_text<Username>(std::to_string(id));
    genesis.accounts.push_back({AccountId{id}, Money{10'000}});
    genesis.logins.push_back(
        {{.username = username, .password_hash = hash_password({}, username, kPassword)},
         {AccountId{id}}});
  }
  return genesis;
}

}  // namespace fuzz
}  // namespace kestrel
