#include "channel/channel_command.h"
#include "checker/log_reader.h"
#include "checker/replica_cursor.h"
#include "replication/committed_log_reader.h"
#include "stream/journal/trade_journal_reader.h"

namespace kestrel::history {
namespace {

constexpr std::size_t kMaxRecordsPerPoll = 32;
/// An entry can be one order, and the poll of each idle source costs several system calls.
constexpr std::size_t kMaxEntriesPerPoll = 256;

class JournalStreamReader final : public StreamReader {
 public:
  JournalStreamReader(const Deployment& deployment, std::uint8_t generation)
      : cursor_{deployment, make_sequencer_node(), [generation](DiskReader& disk) {
                  return TradeJournalReader::open(disk, generation);
                }} {}

  Result<Sequence> find_last_sequence() override {
    Sequence last_sequence{};
    KESTREL_RETURN_IF_ERROR(cursor_.visit_replicas([&](const TradeJournalReader& journal) {
      last_sequence = std::max(last_sequence, journal.get_last_sequence());
      return Result<>{};
    }));
    return last_sequence;
  }

  void start_after(Sequence sequence) override { next_sequence_ = sequence + 1; }

  bool poll_log(LogRouter& router, MonotonicTime now) override {
    const auto read_record = [&](TradeJournalReader& journal) {
      return journal.read_events(next_sequence_).map([&](EventSpan events) {
        events = events.first(std::min<std::uint64_t>(
            events.size(), get_end_position() - (to_underlying(next_sequence_) - 1)));
        for (const StreamEvent& event : events) {
          router.on_stream_event(event);
        }
        next_sequence_ = next_sequence_ + events.size();
        return !events.empty();
      });
    };
    return to_underlying(next_sequence_) <= get_end_position() &&
           cursor_.poll_records(now, kMaxRecordsPerPoll, read_record);
  }

  Result<> check_health(MonotonicTime /*now*/) const override { return cursor_.check_health(); }

 private:
  ReplicaCursor<TradeJournalReader> cursor_;
  Sequence next_sequence_{};
};

class EngineLogReader final : public LogReader {
 public:
  EngineLogReader(const Deployment& deployment, EngineId engine_id)
      : engine_id_{engine_id},
        cursor_{deployment, make_engine_node(engine_id), CommittedLogReader::open} {}

  Result<> skip_to_end() {
    return cursor_.visit_replicas([&](CommittedLogReader& log) {
      next_index_ = std::max(next_index_, log.get_first_index());
      Result<bool> has_entry = true;
      while (has_entry.value_or(false)) {
        has_entry = read_entry(log, nullptr);
      }
      return has_entry.map([](bool /*has_entry*/) {});
    });
  }

  LogSource get_source() const override { return LogSource::kEngineLogs; }
  std::uint64_t get_position(const LogRouter& /*router*/) const override { return next_index_ - 1; }

  bool poll_log(LogRouter& router, MonotonicTime now) override {
    return next_index_ <= get_end_position() &&
           cursor_.poll_records(now, kMaxEntriesPerPoll,
                                [&](CommittedLogReader& log) { return read_entry(log, &router); });
  }

  void retain_records() override { cursor_.retain_segments(next_index_); }

  Result<> check_health(MonotonicTime /*now*/) const override { return cursor_.check_health(); }

 private:
  /// Discards the entry's messages if `router` is null.
  Result<bool> read_entry(CommittedLogReader& log, LogRouter* router) {
    if (next_index_ > get_end_position()) {
      return false;
    }
    log.seek_to_index(next_index_);
    const auto entry = log.read_next_entry();
    KESTREL_RETURN_IF_ERROR(entry);
    if (!*entry) {
      return false;
    }
    const Command& command = (*entry)->command;
    if (router != nullptr && has_channel_messages(**entry)) {
      router->on_engine_messages(engine_id_, get_command_peer(command.tag), command.body,
                                 (*entry)->time.log);
    }
    ++next_index_;
    return true;
  }

  EngineId engine_id_;
  ReplicaCursor<CommittedLogReader> cursor_;
  std::uint64_t next_index_ = 1;
};

}  // namespace

bool has_channel_messages(const LogEntry& entry) {
  return entry.kind == EntryKind::kCommand &&
         get_command_type(entry.command.tag) == CommandType::kMessages;
}

std::unique_ptr<StreamReader> make_journal_stream_reader(const Deployment& deployment,
                                                         std::uint8_t generation) {
  return std::make_unique<JournalStreamReader>(deployment, generation);
}

Result<std::unique_ptr<LogReader>> open_engine_log_reader(const Deployment& deployment,
                                                          EngineId engine_id) {
  auto reader = std::make_unique<EngineLogReader>(deployment, engine_id);
  KESTREL_RETURN_IF_ERROR(reader->skip_to_end());
  return reader;
}

}  // namespace kestrel::history
