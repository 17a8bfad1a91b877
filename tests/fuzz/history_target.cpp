#include "checker/checker_config.h"
#include "checker/history_file.h"
#include "checker/log_batch.h"
#include "checker/verify.h"
#include "config/whole_file.h"
#include "fuzz/fuzz_target.h"
#include "simulation/simulation.h"
#include "wire/ouch.h"

namespace kestrel::fuzz {
namespace {

using history::RecordType;

constexpr std::size_t kSeedCount = 14;
// Under ASan, allocating the default ring dominates a run. A small one also wraps.
constexpr std::size_t kRetainedTradeCount = 16;

/// Precedes each payload chunk of the input.
struct RecordPrefix {
  RecordType type{};
  std::uint16_t id = 0;
};

void write_history_file(const std::filesystem::path& path, Bytes input, bool is_client_file) {
  std::filesystem::remove(path);
  history::HistoryWriter writer;
  KESTREL_ASSERT(writer.open_file(path).has_value(), "cannot create {}", path.c_str());
  while (const auto header = consume_value<RecordPrefix>(input)) {
    const ByteBuffer payload = consume_chunk(input);
    if ((header->type >= RecordType::kSessionStart) == is_client_file) {
      writer.write_record({header->type, header->id, payload});
    }
  }
  KESTREL_ASSERT(writer.close_file().has_value(), "cannot write {}", path.c_str());
}

/// Reads the input first as records (type, id, chunk) for intact files, then as a raw log file.
void run_history(Bytes input) {
  const std::filesystem::path& directory = get_scratch_directory();
  write_history_file(history::get_log_path(directory), input, false);
  write_history_file(history::get_client_path(directory, 0), input, true);
  std::ignore = history::verify_history(directory, kRetainedTradeCount);
  write_file(history::get_log_path(directory), input);
  std::ignore = history::verify_history(directory, kRetainedTradeCount);
}

void append_record(ByteBuffer& seed, RecordType type, Bytes payload = {}, std::uint16_t id = 0) {
  append_value(seed, RecordPrefix{type, id});
  append_chunk(seed, payload);
}

template <typename Message>
void append_message(ByteBuffer& seed, const Message& message) {
  ByteBuffer packet;
  ouch::append_packet(packet, message);
  append_record(seed, ouch::ReportMessage<Message> ? RecordType::kReport : RecordType::kRequest,
                Bytes{packet}.subspan(soup::kHeaderSize));
}

void append_log_records(ByteBuffer& seed, AccountId account_id) {
  using namespace history;
  append_record(seed, RecordType::kAccount,
                to_bytes(AccountConfig{.id = account_id, .balance = Money{1'000}}));
  append_record(seed, RecordType::kConfig, to_bytes(ConfigRecord{Sequence{}, 1, 1, 1, 1, 1}));
  const TradeReport trade{MatchNumber{1}, {}, OrderId{1}, 1, Price{100}, Price{100}};
  Sequence sequence{};
  for (StreamEvent event : {make_event(EventType::kEpochGranted, account_id, EpochChange{Epoch{2}}),
                            make_event(EventType::kDeposit, account_id, Transfer{{}, Money{1}}),
                            make_event(EventType::kTradeReport, account_id, trade)}) {
    event.previous_sequence = std::exchange(sequence, sequence + 1);
    event.sequence = sequence;
    event.owner = GatewayId{};
    append_record(seed, RecordType::kStreamEvent, to_bytes(event));
  }
  for (const auto type : {EngineRecordType::kFence, EngineRecordType::kEnter}) {
    const EngineRecord record{type,       {}, {},         account_id, Epoch{2},
                              OrderId{1}, 2,  Price{100}, Price{100}};
    append_record(seed, RecordType::kEngineRecord, to_bytes(record));
  }
  append_record(seed, RecordType::kBatchPublished);
}

ByteBuffer make_minimal_seed() {
  constexpr AccountId kAccountId{1};
  ByteBuffer seed;
  append_log_records(seed, kAccountId);
  append_record(seed, RecordType::kSessionStart, to_bytes(kAccountId));
  append_message(seed, ouch::AccountQuery{.is_restated = true, .is_balance_query = true});
  append_message(seed,
                 ouch::AccountQueryResponse{0, OrderId{1}, 0, false, ouch::ExecutionCursor{},
                                            Money{1'000}, Money{}, Money{}, Sequence{1}, Epoch{2}});
  append_message(seed, ouch::EnterOrder{OrderId{1}, Side::kBuy, 2, kSymbol, 100});
  append_message(seed, ouch::Accepted{0, OrderId{1}, Side::kBuy, 2, kSymbol, 100});
  append_record(seed, RecordType::kBatchApplied);
  append_message(seed, ouch::Executed{0, OrderId{1}, 1, 100, Liquidity::kAdded, MatchNumber{1}});
  append_message(seed, ouch::ReplaceOrder{OrderId{1}, OrderId{2}, 99, 100});
  append_message(seed, ouch::Rejected{0, OrderId{2}, RejectReason::kInsufficientBalance});
  append_message(seed, ouch::CancelOrder{OrderId{1}});
  append_message(seed, ouch::Canceled{0, OrderId{1}, 1});
  append_record(seed, RecordType::kQuiescence);
  append_record(seed, RecordType::kSessionEnd);
  return seed;
}

/// Returns the history of a simulator run, which has faults, takeovers and administrative actions.
ByteBuffer record_simulation(std::uint64_t simulator_seed) {
  const std::filesystem::path directory = get_scratch_directory() / "simulation";
  const auto result = simulation::run_simulation(simulator_seed, {.history_directory = directory});
  KESTREL_ASSERT(!result.failure, "seed {}: {}", simulator_seed, *result.failure);
  ByteBuffer seed;
  for (const auto& path :
       {history::get_log_path(directory), history::get_client_path(directory, 0)}) {
    history::HistoryReader reader;
    KESTREL_ASSERT(reader.open_file(path).has_value(), "cannot open {}", path.c_str());
    for (auto record = reader.read_record(); record.value().type != RecordType::kEnd;
         record = reader.read_record()) {
      append_record(seed, record->type, record->payload, record->id);
    }
  }
  std::filesystem::remove_all(directory);
  return seed;
}

/// Excludes runs that may block a group, whose history files have no end record.
bool is_short_simulation(std::uint64_t simulator_seed) {
  simulation::Random random{simulator_seed};
  const simulation::Scenario scenario = simulation::draw_scenario(random, false);
  return scenario.fault_phase_duration <= 300ms && scenario.request_interval >= 20ms &&
         scenario.genesis.accounts.size() <= 3 && !scenario.may_exceed_failure_model;
}

Seeds make_history_seeds() {
  const auto path = history::get_log_path(get_scratch_directory());
  Seeds seeds{make_minimal_seed()};
  write_history_file(path, seeds.front(), false);
  seeds.push_back(to_buffer(read_whole_file(path).value()));
  for (std::uint64_t simulator_seed = 1; seeds.size() < kSeedCount; ++simulator_seed) {
    if (is_short_simulation(simulator_seed)) {
      seeds.push_back(record_simulation(simulator_seed));
    }
  }
  return seeds;
}

}  // namespace

Target make_history_target() { return {"history", run_history, make_history_seeds}; }

}  // namespace kestrel::fuzz
