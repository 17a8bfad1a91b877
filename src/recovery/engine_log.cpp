#include "recovery/engine_log.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>

#include "channel/service_machine.h"
#include "engine/engine_node.h"
#include "replication/log_replay.h"
#include "sequencer/replayed_sequencer.h"

namespace kestrel {
namespace {

/// What the child process shares with its parent, besides a file with the trades.
struct ReplayState {
  EngineProgress progress;
  std::uint64_t index = 0;  // Of the entry that is being applied.
  std::array<char, 4096> error_message{};
};

using Stream = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

[[noreturn]] void exit_with_error(const Error& error, ReplayState& state) {
  error.message.copy(state.error_message.data(), state.error_message.size() - 1);
  ::_exit(EXIT_FAILURE);
}

std::optional<Match> convert_message(Bytes message) {
  if (get_message_type(message) == MessageType::kBreakReport) {
    const auto report = load_value<BreakReport>(message);
    return Match{report.break_number, report.order.instrument_id, report.make_events()};
  }
  if (get_message_type(message) != MessageType::kTrade) {
    return std::nullopt;
  }
  const auto trade = load_value<Trade>(message);
  const auto make_report = [&](const TradeParty& party, Side side, bool is_maker) {
    return make_event(EventType::kTradeReport, party.account_id,
                      TradeReport{.match_number = trade.match_number,
                                  .time = trade.time,
                                  .order_id = party.order_id,
                                  .quantity = trade.quantity,
                                  .price = trade.price,
                                  .instrument_id = trade.instrument_id,
                                  .side = side,
                                  .liquidity = select_liquidity(trade.cross, is_maker)});
  };
  return Match{trade.match_number,
               trade.instrument_id,
               {make_report(trade.maker, trade.maker_side, /*is_maker=*/true),
                make_report(trade.taker, trade.taker_side, /*is_maker=*/false)}};
}

/// Writes every trade that an engine has queued for the sequencer, in its checkpoint or later. It
/// does so after each slice, because the next one may crash.
class TradeRecorder final : public ServiceMachine {
 public:
  TradeRecorder(const NodeContext& context, ChannelTable& channels, Engine& engine,
                std::optional<std::uint64_t> received_count, ReplayState& state, std::FILE* trades)
      : ServiceMachine{context, channels, engine},
        engine_{engine},
        channel_{channels.get_channel(make_sequencer_node())},
        received_count_{received_count},
        state_{state},
        trades_{trades} {}

  Result<> apply_command(const Command& command, EntryTime time) override {
    record_progress();  // A confirmation discards messages, also those of a checkpoint.
    const Result<> result = ServiceMachine::apply_command(command, time);
    while (engine_.has_unfinished_command()) {
      record_progress();
      engine_.resume_command();
    }
    return result;
  }

  void record_progress() {
    collect_trades();
    EngineProgress& progress = state_.progress;
    progress.last_match_number = engine_.get_last_match_number();
    progress.is_confirmed = channel_.state.outbound.get_count() == 0;
    progress.last_received_match = find_last_received_match();
  }

 private:
  /// Returns the last match among the first `received_count` messages, unless the log starts after
  /// them or has another numbering.
  [[nodiscard]] std::optional<MatchNumber> find_last_received_match() const {
    if (!received_count_ || v1_offset_ != 0 || first_count_ > *received_count_) {
      return std::nullopt;
    }
    return first_unreceived_match_ ? MatchNumber{to_underlying(*first_unreceived_match_) - 1}
                                   : engine_.get_last_match_number();
  }

  void collect_trades() {
    const MessageQueue& queue = channel_.state.outbound;
    // The upgrade from log format 1 renumbers the queue.
    if (std::exchange(v1_offset_, channel_.state.v1_confirmed_offset) != v1_offset_) {
      collected_count_ = 0;
    }
    collected_count_ = std::max(collected_count_, queue.get_begin_count());
    first_count_ = std::min(first_count_, collected_count_);
    const ByteBuffer bytes = queue.copy_messages(collected_count_);
    for (Bytes messages = bytes; !messages.empty(); ++collected_count_) {
      const std::optional<Match> match = convert_message(consume_message(messages));
      if (!match) {
        continue;
      }
      if (!first_unreceived_match_ && collected_count_ >= received_count_) {
        first_unreceived_match_ = match->match_number;
      }
      if (match->match_number > last_written_match_) {
        last_written_match_ = match->match_number;
        check_write(std::fwrite(&*match, sizeof(Match), 1, trades_) == 1);
      }
    }
    check_write(std::fflush(trades_) == 0);
  }

  void check_write(bool has_succeeded) {
    if (!has_succeeded) {
      exit_with_error(make_errno_error("cannot store the replayed trades").value(), state_);
    }
  }

  Engine& engine_;
  const Channel& channel_;
  std::optional<std::uint64_t> received_count_;  // By the surviving sequencer.
  ReplayState& state_;
  std::FILE* trades_;
  std::optional<MatchNumber> first_unreceived_match_;
  MatchNumber last_written_match_{};
  std::uint64_t first_count_ = UINT64_MAX;  // Of the messages that precede the collected ones.
  std::uint64_t collected_count_ = 0;
  std::uint64_t v1_offset_ = 0;
};

/// Never unwinds the stack, whose destructors belong to the parent.
[[noreturn]] void run_child(const NodeContext& context, DiskReader& disk,
                            std::optional<std::uint64_t> received_count, std::uint64_t last_index,
                            ReplayState& state, std::FILE* trades) noexcept {
  const rlimit no_core_file{};
  ::setrlimit(RLIMIT_CORE, &no_core_file);
  ChannelTable channels;
  const std::unique_ptr<Engine> engine = make_engine(context, channels);
  TradeRecorder recorder{context, channels, *engine, received_count, state, trades};
  const auto should_apply = [&](std::uint64_t index) {
    state.index = index;
    return index <= last_index;
  };
  const auto end = find_oldest_replay_index(disk).and_then([&](std::uint64_t start_index) {
    return replay_stored_log(disk, recorder, should_apply, start_index);
  });
  if (!end) {
    exit_with_error(end.error(), state);
  }
  recorder.record_progress();
  ::_exit(EXIT_SUCCESS);
}

/// Any other signal comes from outside, and says nothing about the log.
bool is_crash_signal(int signal_number) {
  return std::ranges::count(std::array{SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL}, signal_number) >
         0;
}

Result<std::vector<Match>> read_trades(std::FILE* stream) {
  std::vector<Match> trades;
  if (std::fseek(stream, 0, SEEK_SET) == 0) {
    for (Match match; std::fread(&match, sizeof(match), 1, stream) == 1;) {
      trades.push_back(match);
    }
  }
  if (std::feof(stream) == 0) {
    return make_errno_error("cannot read the replayed trades");
  }
  return trades;
}

}  // namespace

std::string EngineCrash::describe() const {
  return fmt::format("{} crashes the engine with SIG{}",
                     index == 0 ? "the checkpoint" : fmt::format("log entry {}", index),
                     ::sigabbrev_np(signal_number));
}

Result<EngineLog> replay_engine(const ClusterConfig& config, const Genesis& genesis,
                                EngineId engine_id, DiskReader& disk,
                                std::optional<std::uint64_t> received_count,
                                std::uint64_t last_index) {
  DiscardingTransport transport;
  Metrics metrics;
  const NodeContext context{make_engine_node(engine_id), 1, config, genesis, transport, metrics};
  const Stream trades{::fdopen(::memfd_create("trades", MFD_CLOEXEC), "w+"), std::fclose};
  void* const memory = trades ? ::mmap(nullptr, sizeof(ReplayState), PROT_READ | PROT_WRITE,
                                       MAP_SHARED | MAP_ANONYMOUS, -1, 0)
                              : MAP_FAILED;
  if (memory == MAP_FAILED) {
    return make_errno_error("cannot allocate shared memory for the replay");
  }
  const MatchNumber base_match_number{get_engine_base(context)};
  const std::shared_ptr<ReplayState> state{
      new (memory) ReplayState{{base_match_number, base_match_number}},
      [](ReplayState* address) { ::munmap(address, sizeof(ReplayState)); }};

  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the child's status.
  const pid_t pid = ::fork();
  if (pid == 0) {
    run_child(context, disk, received_count, last_index, *state, trades.get());
  }
  int status = 0;
  if (pid < 0 || TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0)) < 0) {
    return make_errno_error("cannot run the replay's process");
  }
  std::optional<EngineCrash> crash;
  if (WIFSIGNALED(status) && is_crash_signal(WTERMSIG(status))) {
    crash = {state->index, WTERMSIG(status)};
  } else if (state->error_message[0] != 0) {
    return make_error("{}", state->error_message.data());
  } else if (status != 0) {
    return make_error("the replay's process ended with wait status {:#x}", status);
  }
  return read_trades(trades.get()).map([&](std::vector<Match> matches) {
    return EngineLog{state->progress, std::move(matches), crash};
  });
}

}  // namespace kestrel
