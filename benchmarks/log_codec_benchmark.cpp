// Compares encodings of the log in a replica's data directory, in bytes and ns for each message.
// Usage: log_codec_benchmark DIRECTORY [split]
// With `split`, each message becomes an entry, as on an engine that has a CPU of its own.

#include <blosc.h>
#include <lz4.h>
#include <zstd.h>

#include <functional>
#include <map>
#include <random>

#include "replication/log_segment.h"
#include "storage/posix_disk.h"
#include "wire/message_type.h"

using namespace kestrel;
using namespace kestrel::replication;

namespace {

struct Run {
  LogPosition previous;
  ByteBuffer entries;
};

struct Input {
  std::vector<Run> runs{1};
  std::size_t message_count = 0;
  LogCursor cursor;

  void append_entry(CommandTag tag, Bytes body, std::uint32_t time_ns) {
    if (runs.back().entries.size() + sizeof(EntryHeader) + body.size() > kMaxRunSize) {
      runs.push_back({cursor.get_position()});
    }
    ByteBuffer entry(sizeof(EntryHeader));
    append_bytes(entry, body);
    cursor.advance(seal_entry(entry, cursor.get_position(), tag, time_ns));
    append_bytes(runs.back().entries, entry);
  }
};

Input read_input(const char* directory, bool should_split) {
  const auto disk = open_posix_disk_reader(directory).value();
  LogScanner scanner = LogScanner::open(*disk, 0).value().value();
  std::mt19937 random{1};
  Input input;
  for (Bytes entries; !(entries = scanner.read_block().value()).empty();) {
    while (const auto entry = consume_entry(entries)) {
      Bytes body = entry->get_body();
      for (Bytes message; entry->is_command() && !(message = consume_message(body)).empty();) {
        ++input.message_count;
        if (should_split) {
          input.append_entry(random() % 9, message,
                             input.cursor.time_offset.count() +
                                 std::exponential_distribution<>{1 / 700.0}(random));
        }
      }
      if (!should_split || !body.empty()) {
        input.append_entry(entry->header.tag, should_split ? body : entry->get_body(),
                           should_split ? input.cursor.time_offset.count() * entry->is_command()
                                        : entry->header.time_offset_ns);
      }
    }
  }
  return input;
}

/// Groups the messages by type, as EntryEncoder does, and compresses each group with Blosc.
std::size_t compress_rows(const Run& run, int shuffle, const char* compressor, int level) {
  constexpr std::size_t kHeaders = 256;
  constexpr std::size_t kTypes = 257;
  static std::vector<ByteBuffer> rows(258, ByteBuffer(2 * kMaxRunSize));
  static ByteBuffer output(4 * kMaxRunSize);
  std::array<std::size_t, 258> sizes{};
  const auto add_row = [&](std::size_t group, Bytes row) {
    std::memcpy(&rows[group][sizes[group]], row.data(), row.size());
    sizes[group] += row.size();
  };
  std::size_t total_size = 0;
  std::uint32_t time_ns = 0;
  for (Bytes entries = run.entries; const auto entry = consume_entry(entries);) {
    EntryHeader header = entry->header;
    header.time_offset_ns -= std::exchange(time_ns, header.time_offset_ns);
    add_row(kHeaders, to_bytes(header).subspan(sizeof(header.checksum)));
    Bytes body = entry->get_body();
    for (Bytes message; !(message = consume_message(body)).empty();) {
      add_row(std::to_integer<std::size_t>(message[0]), message);
      add_row(kTypes, message.first(1));
    }
    total_size += body.size();
  }
  for (std::size_t group = 0; group < sizes.size(); ++group) {
    if (sizes[group] > 0) {
      const std::size_t row_size = group == kHeaders ? 8
                                   : group == kTypes ? 1
                                                     : kMessageSizes[group];
      const std::size_t unit = 8 * row_size;  // Otherwise Blosc omits the bit shuffle.
      total_size += blosc_compress_ctx(level, shuffle, row_size,
                                       (sizes[group] + unit - 1) / unit * unit, rows[group].data(),
                                       output.data(), output.size(), compressor, 1 << 18, 1);
    }
  }
  return total_size;
}

}  // namespace

int main(int argument_count, char** arguments) {
  const Input input = read_input(arguments[1], argument_count > 2);
  const auto measure = [&](const char* name, const std::function<std::size_t(const Run&)>& encode) {
    std::size_t size = 0;
    const std::clock_t start_time = std::clock();
    for (const Run& run : input.runs) {
      size += encode(run);
    }
    const double time_ns = 1e9 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
    fmt::print("{:24} {:5.1f} bytes {:6.1f} ns\n", name, 1.0 * size / input.message_count,
               time_ns / input.message_count);
  };
  ByteBuffer output(2 * kMaxRunSize);
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  measure("none", [](const Run& run) { return run.entries.size(); });
  measure("lz4", [&](const Run& run) {
    return LZ4_compress_default(reinterpret_cast<const char*>(run.entries.data()),
                                reinterpret_cast<char*>(output.data()), run.entries.size(),
                                output.size());
  });
  measure("zstd 1", [&](const Run& run) {
    return ZSTD_compressCCtx(context, output.data(), output.size(), run.entries.data(),
                             run.entries.size(), 1);
  });
  measure("blosc bytes, lz4", [](const Run& run) { return compress_rows(run, 1, "lz4", 5); });
  measure("blosc bytes, zstd", [](const Run& run) { return compress_rows(run, 1, "zstd", 1); });
  measure("blosc bits, lz4", [](const Run& run) { return compress_rows(run, 2, "lz4", 5); });
  EntryEncoder encoder;
  const auto encode_run = [&](const Run& run, ByteBuffer& encoding) {
    encoding.clear();
    encoder.encode_entries({run.entries}, run.previous, encoding);
    return encoding.size();
  };
  measure("bit planes", [&](const Run& run) { return encode_run(run, output); });
  std::map<const Run*, ByteBuffer> encodings;
  for (const Run& run : input.runs) {
    encode_run(run, encodings[&run]);
  }
  EntryDecoder decoder;
  measure("bit planes, decoding", [&](const Run& run) {
    output.clear();
    const bool is_intact =
        decoder.decode_entries(encodings[&run], run.entries.size(), run.previous, output);
    KESTREL_ASSERT(is_intact, "the run after index {} does not decode", run.previous.index);
    return output.size();
  });
}
