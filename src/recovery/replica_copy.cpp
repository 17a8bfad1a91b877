#include "recovery/replica_copy.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>

#include "cluster/storage_routes.h"
#include "cluster/stored_replica.h"
#include "recovery/file_copy.h"
#include "recovery/journal_carryover.h"
#include "replication/committed_log_reader.h"
#include "replication/log_segment.h"
#include "storage/posix_disk.h"
#include "stream/journal/journal_layout.h"
#include "stream/journal/trade_journal_reader.h"
#include "stream/server/journal_catalog.h"
#include "stream/server/lost_ranges.h"

// Every commit is in the logs of two replicas. The more recent of any two intact logs therefore has
// all commits, as in an election, and so has every log that is at least as recent.

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kQuorumSize = kReplicaCount - 1;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kElectionTimeout = 60s;
constexpr Duration kRepairTimeout = 60s;  // For one file.
constexpr int kMaxCopyCount = 20;         // A copy of changing files can be inconsistent.
constexpr int kMaxWaitCount = 200;        // For files that lag behind the replica's memory.

enum class FileGroup : std::uint8_t { kLog, kJournal };

/// Keeps a copy of a directory whose files are being appended to, renamed and removed.
class DirectoryMirror {
 public:
  DirectoryMirror(fs::path source, fs::path destination)
      : source_{std::move(source)}, destination_{std::move(destination)} {
    fs::create_directory(destination_);
  }

  /// Copies the files that have changed. The result may be inconsistent, so the caller verifies it.
  void copy_changes(FileGroup group) {
    std::set<fs::path> names = list_files(source_, group);
    // A tail file that is newer than its open file could start after that file's end.
    for (const bool is_tail : {true, false}) {
      std::erase_if(names, [&](const fs::path& name) {
        return (name.extension() == ".tail") == is_tail && !copy_file(name);
      });
    }
    // This record explains the files that were trimmed during the copy, so it must be the newest.
    if (group == FileGroup::kJournal && copy_file(kJournalProgressName)) {
      names.insert(kJournalProgressName);
    }
    for (const fs::path& name : list_files(destination_, group)) {
      if (!names.contains(name)) {
        fs::remove(destination_ / name);
      }
    }
  }

 private:
  using Version = std::pair<std::uintmax_t, fs::file_time_type>;

  static std::set<fs::path> list_files(const fs::path& directory, FileGroup group) {
    std::set<fs::path> names;
    for (const fs::directory_entry& entry : fs::directory_iterator{directory}) {
      const std::string name = entry.path().filename();
      if (entry.is_regular_file() && !name.ends_with(kTemporarySuffix) &&
          is_trade_journal_file(name) == (group == FileGroup::kJournal)) {
        names.insert(name);
      }
    }
    return names;
  }

  /// Returns false if the file is gone.
  bool copy_file(const fs::path& name) {
    try {
      const Version version{fs::file_size(source_ / name), fs::last_write_time(source_ / name)};
      // A write in place within one tick of the file system's clock leaves the version unchanged.
      const bool is_recent = fs::file_time_type::clock::now() - version.second < 1s;
      if (versions_[name] != version || !fs::exists(destination_ / name)) {
        copy_regular_file(source_ / name, destination_ / name);
      }
      versions_[name] = is_recent ? Version{} : version;
      return true;
    } catch (const fs::filesystem_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory) {
        throw;
      }
      return false;
    }
  }

  fs::path source_;
  fs::path destination_;
  std::map<fs::path, Version> versions_;
};

struct ReplicaChoice {
  std::vector<const NodeConfig*> nodes;  // Any one will do.
  LogPosition min_position;              // A log that reaches it has every commit.
  bool is_running = false;
};

Result<ReplicaChoice> choose_replicas(const LocalCluster& cluster, const Genesis& genesis) {
  const Deployment& deployment = cluster.get_deployment();
  std::vector<NodeStatus> statuses = cluster.fetch_statuses();
  std::erase_if(statuses,
                [](const auto& status) { return status.node_id.role != Role::kSequencer; });
  ReplicaChoice choice{.is_running = std::ranges::any_of(
                           statuses, [](const auto& status) { return status.pid.has_value(); })};
  std::multimap<LogPosition, const NodeConfig*> positions;
  std::string faults;
  for (const NodeStatus& status : statuses) {
    const NodeConfig& node = *deployment.find_node(status.node_id);
    const bool is_local = cluster.is_local_node(node.id);
    Result<LogPosition> position = make_error("{}", status.state);
    if (status.pid && positions.size() < kQuorumSize) {
      position = fetch_intact_position(deployment, node, kSlowStatusTimeout);
    } else if (!choice.is_running && is_local) {
      position = read_intact_position(node.data_directory, genesis);
    }
    if (position) {
      positions.emplace(*position, &node);
    } else {
      faults += fmt::format("; {}: {}", format_node_name(node.id), position.error().message);
    }
    if (is_local && status.is_healthy) {
      choice.nodes.push_back(&node);
    }
  }
  if (positions.size() < kQuorumSize) {
    return make_error(
        "cannot tell where the stream ends: that takes two sequencer replicas that run, or two on "
        "this host that stopped cleanly while none runs{}",
        faults);
  }
  choice.min_position = positions.rbegin()->first;
  for (const auto& [position, node] : positions) {
    if (!choice.is_running && position == choice.min_position) {
      choice.nodes.push_back(node);
    }
  }
  if (choice.nodes.empty()) {
    return make_error("this host has no healthy sequencer replica");
  }
  return choice;
}

/// Returns the last result of `try_step`, which is called until it succeeds or `max_count` times.
template <typename Step>
auto repeat_until_success(int max_count, const Step& try_step) {
  auto result = try_step();
  for (int count = 1; !result && count < max_count; ++count) {
    std::this_thread::sleep_for(kRetryInterval);
    result = try_step();
  }
  return result;
}

/// Has the running `node` rebuild its files of `hole`. Returns once each event is readable, trimmed
/// or recorded as lost there.
Result<> repair_journal_hole(const Deployment& deployment, const NodeConfig& node,
                             SequenceRange hole) {
  MonotonicTime deadline = read_clocks().monotonic + kRepairTimeout;
  while (!hole.is_empty()) {
    const Sequence first = hole.after + 1;
    const auto disk = open_posix_disk_reader(node.data_directory);
    KESTREL_RETURN_IF_ERROR(disk);
    auto reader = TradeJournalReader::open(**disk, get_generation(first));
    KESTREL_RETURN_IF_ERROR(reader);
    for (std::size_t count = 1; count > 0 && !hole.is_empty(); hole.after = hole.after + count) {
      count = reader->find_events(hole.after + 1).size();
    }
    hole.after =
        std::max({hole.after, JournalCatalog::load_progress(**disk).trimmed_sequence,
                  LostRanges::load(**disk).find_range(first).value_or(SequenceRange{}).last});
    if (hole.after >= first) {
      deadline = read_clocks().monotonic + kRepairTimeout;
    } else if (read_clocks().monotonic >= deadline) {
      return make_error("no peer supplied sequence {} within {} s", first, kRepairTimeout / 1s);
    } else {
      KESTREL_RETURN_IF_ERROR(request_journal_repair(deployment, node, first));
      std::this_thread::sleep_for(kRetryInterval);
    }
  }
  return {};
}

/// Copies the log first, because only a log has whole commands and their request ids.
class ReplicaCopier {
 public:
  ReplicaCopier(const Deployment& deployment, const Genesis& genesis, const ReplicaChoice& choice,
                const NodeConfig& source, const fs::path& destination)
      : deployment_{deployment},
        genesis_{genesis},
        choice_{choice},
        source_{source},
        destination_{destination},
        mirror_{source.data_directory, destination} {}

  Result<ReplicaCopy> copy_replica() {
    Result<> wait_result;
    auto copy = repeat_until_success(limit_count(kMaxCopyCount), [&]() -> Result<ReplicaCopy> {
      // A wait that has timed out is not repeated.
      wait_result = wait_result.and_then([&] { return copy_log_or_checkpoint(); });
      KESTREL_RETURN_IF_ERROR(wait_result);
      auto state = copy_journal();
      for (int count = 1; state && is_unconfirmed(*state); ++count) {
        if (count == kMaxWaitCount) {
          wait_result =
              make_error("its events through sequence {} do not commit", state->log_sequence);
          KESTREL_RETURN_IF_ERROR(wait_result);
        }
        std::this_thread::sleep_for(kRetryInterval);
        state = copy_journal();
      }
      KESTREL_RETURN_IF_ERROR(state);
      if (choice_.is_running) {
        state->unjournaled_events.clear();  // The log must not hide a gap that the copy has caused.
      }
      auto lost_ranges = verify_journals(*state);
      if (!lost_ranges && choice_.is_running) {
        wait_result = repair_source(*state).map_error([&](const Error& error) {
          return Error{fmt::format("{}, and its repair failed: {}", lost_ranges.error().message,
                                   error.message)};
        });
      }
      KESTREL_RETURN_IF_ERROR(lost_ranges);
      return ReplicaCopy{std::move(*state), std::move(*lost_ranges)};
    });
    KESTREL_RETURN_IF_ERROR(copy);
    KESTREL_RETURN_IF_ERROR(cut_journal_at_log_end(copy->state));
    return recover_state().map([&](SurvivingState state) {
      return ReplicaCopy{std::move(state), std::move(copy->lost_ranges)};
    });
  }

 private:
  [[nodiscard]] int limit_count(int count) const { return choice_.is_running ? count : 1; }

  /// A running group can still replace the end of a log. The journal has only committed events, and
  /// the replay compares the two.
  [[nodiscard]] bool is_unconfirmed(const SurvivingState& state) const {
    return choice_.is_running && state.sources.front().journal_sequence < state.log_sequence;
  }

  /// A running replica never rereads its log, but can store the state that a corrupt log led to.
  Result<> copy_log_or_checkpoint() {
    auto result = repeat_until_success(limit_count(kMaxWaitCount), [&] { return copy_log(); });
    if (!result && choice_.is_running && !std::exchange(is_log_unusable_, true)) {
      result = repeat_until_success(kMaxWaitCount, [&] { return copy_log(); });
    }
    return result;
  }

  Result<> copy_log() {
    mirror_.copy_changes(FileGroup::kLog);
    const auto disk = open_posix_disk_reader(destination_);
    KESTREL_RETURN_IF_ERROR(disk);
    if (is_log_unusable_) {
      KESTREL_RETURN_IF_ERROR(request_log_repair(deployment_, source_, choice_.min_position.index));
      const auto first_indexes = replication::kSegmentNames.list_numbers(**disk);
      KESTREL_RETURN_IF_ERROR(first_indexes);
      for (const std::uint64_t first_index : *first_indexes) {
        fs::remove(destination_ / replication::kSegmentNames.format_name(first_index));
      }
    } else if (choice_.is_running) {  // A half-written end would later look like corruption.
      KESTREL_RETURN_IF_ERROR(summarize_log(**disk, true));
    }
    const auto position = read_log_position(**disk, genesis_);
    KESTREL_RETURN_IF_ERROR(position);
    if (*position < choice_.min_position) {
      return make_error("its log ends at view {} index {}, but another reaches view {} index {}",
                        position->view, position->index, choice_.min_position.view,
                        choice_.min_position.index);
    }
    return {};
  }

  /// The replica's scrub would find the damage too, but a pass can take hours.
  [[nodiscard]] Result<> repair_source(const SurvivingState& state) const {
    const auto holes = find_journal_holes(state);
    KESTREL_RETURN_IF_ERROR(holes);
    for (const SequenceRange& hole : *holes) {
      KESTREL_RETURN_IF_ERROR(repair_journal_hole(deployment_, source_, hole));
    }
    return {};
  }

  Result<SurvivingState> copy_journal() {
    mirror_.copy_changes(FileGroup::kJournal);
    return recover_state();
  }

  [[nodiscard]] Result<SurvivingState> recover_state() const {
    return recover_surviving_state(deployment_.cluster, genesis_, {&destination_, 1});
  }

  const Deployment& deployment_;
  const Genesis& genesis_;
  const ReplicaChoice& choice_;
  const NodeConfig& source_;
  fs::path destination_;
  DirectoryMirror mirror_;
  bool is_log_unusable_ = false;  // The copy then has checkpoints only.
};

}  // namespace

Result<ReplicaCopy> copy_sequencer_replica(const LocalCluster& cluster, const Genesis& genesis,
                                           const fs::path& destination) {
  // A running replica is unhealthy during each election.
  const bool has_running_replica =
      std::ranges::any_of(cluster.fetch_statuses(), [&](const NodeStatus& status) {
        return status.node_id.role == Role::kSequencer && cluster.is_local_node(status.node_id) &&
               status.pid;
      });
  const MonotonicTime deadline = read_clocks().monotonic + kElectionTimeout;
  auto choice = choose_replicas(cluster, genesis);
  while (!choice && has_running_replica && read_clocks().monotonic < deadline) {
    std::this_thread::sleep_for(kRetryInterval);
    choice = choose_replicas(cluster, genesis);
  }
  KESTREL_RETURN_IF_ERROR(choice);
  std::string faults;
  for (const NodeConfig* source : choice->nodes) {
    auto copy = ReplicaCopier{cluster.get_deployment(), genesis, *choice, *source, destination}
                    .copy_replica();
    if (copy) {
      return copy;
    }
    faults += fmt::format("{}cannot copy {}: {}", faults.empty() ? "" : "; ",
                          source->data_directory.string(), copy.error().message);
    fs::remove_all(destination);
  }
  return make_error("{}", faults);
}

Result<std::vector<SequenceRange>> verify_journals(const SurvivingState& state) {
  const auto disk = open_posix_disk_reader(state.sources.front().directory);
  KESTREL_RETURN_IF_ERROR(disk);
  const LostRanges lost_ranges = LostRanges::load(**disk);
  auto holes = find_journal_holes(state);
  KESTREL_RETURN_IF_ERROR(holes);
  for (const SequenceRange& hole : *holes) {
    if (lost_ranges.find_range(hole.after + 1).value_or(SequenceRange{}).last < hole.last) {
      return make_error("the trade journal lacks sequence {} to {}", hole.after + 1, hole.last);
    }
  }
  return holes;
}

}  // namespace kestrel
