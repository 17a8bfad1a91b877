#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "core/bytes.h"
#include "core/reference_data.h"

namespace kestrel::fuzz {

using Seeds = std::vector<ByteBuffer>;

struct Target {
  std::string name;
  std::function<void(Bytes input)> run_input;  // Aborts on a finding.
  std::function<Seeds()> make_seeds;  // Uses the production encoders, so seeds are never stale.
};

[[nodiscard]] std::vector<Target> list_codec_targets();
[[nodiscard]] std::vector<Target> list_feed_targets();
[[nodiscard]] std::vector<Target> list_file_targets();
[[nodiscard]] std::vector<Target> list_node_targets();
[[nodiscard]] std::vector<Target> list_text_targets();
[[nodiscard]] std::vector<Target> list_wire_targets();
[[nodiscard]] Target make_fix_target();
[[nodiscard]] Target make_history_target();
[[nodiscard]] Target make_session_target();
/// Returns all targets, and turns logging off.
[[nodiscard]] std::vector<Target> prepare_targets();

/// For input that has passed authentication or a checksum. A node may stop on such input with an
/// assertion or an exception, so only a sanitizer's report, a timeout or a huge allocation is a
/// finding.
void run_with_trusted_input(const std::function<void()>& function);

/// Returns a directory that is removed at exit.
[[nodiscard]] const std::filesystem::path& get_scratch_directory();
void write_file(const std::filesystem::path& path, Bytes contents);

[[nodiscard]] ByteBuffer to_buffer(std::string_view text);
[[nodiscard]] std::string_view to_text(Bytes bytes);

/// A chunk is a 16-bit size and that many bytes. consume_chunk shortens it to the rest of `input`.
void append_chunk(ByteBuffer& output, Bytes chunk);
[[nodiscard]] ByteBuffer consume_chunk(Bytes& input);

inline constexpr Symbol kSymbol = *pad_text<Symbol>("AAA");
inline constexpr Password kPassword = *pad_text<Password>("SECRET");

/// Returns one instrument with the band 90 to 110, and a login for each of accounts 1 to
/// `account_count`. The password key is zero.
[[nodiscard]] Genesis make_genesis(std::uint32_t account_count);

/// Returns one message of each type that changes a book. An empty book accepts them in this order.
[[nodiscard]] std::vector<ByteBuffer> make_itch_messages();

}  // namespace kestrel::fuzz
