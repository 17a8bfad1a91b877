#include "migrate/conversion.h"

#include <algorithm>
#include <cstdlib>

#include "migrate/old_replay.h"
#include "storage/posix_disk.h"

namespace kestrel::migrate {

using replication::kCheckpointVersions;
using replication::kStateCheckpointName;

const OldReplica& find_most_recent(std::span<const OldReplica> replicas) {
  return *std::ranges::max_element(replicas, {}, [](const OldReplica& replica) {
    return replica.log_end.cursor.get_position();
  });
}

Result<Conversion> Conversion::replay(NodeId group, const ClusterConfig& config,
                                      const Genesis& genesis, std::span<const OldReplica> replicas,
                                      bool keeps_unconfirmed_entries) {
  Conversion conversion{group, config, genesis};
  for (const OldReplica& replica : replicas) {
    KESTREL_RETURN_IF_ERROR(conversion.journal_.add_source(*replica.disk));
  }
  KESTREL_RETURN_IF_ERROR(
      conversion.replay_log(find_most_recent(replicas), keeps_unconfirmed_entries));
  return conversion;
}

Result<> Conversion::replay_log(const OldReplica& replica, bool keeps_unconfirmed_entries) {
  const auto image = read_old_checkpoint(*replica.disk);
  KESTREL_RETURN_IF_ERROR(image);
  Sequence sequence = get_generation_range(genesis_.generation).after;
  const auto on_events = [&](EventSpan events) {
    journal_.add_replayed_events(events);
    sequence = events.empty() ? sequence : events.back().sequence;
  };
  OldReplay replay{group_, config_, genesis_, on_events};
  if (*image) {
    KESTREL_RETURN_IF_ERROR(replay.load_checkpoint(**image));
    if (group_.role == Role::kSequencer) {
      sequence = StreamState::read_last_sequence((*image)->get_state());
    }
  }
  const auto apply_entry = [&](const OldEntry& entry) -> Result<bool> {
    const bool is_committed = entry.cursor.index <= replica.log_end.cursor.context.commit_index ||
                              sequence < journal_.get_journaled_sequence();
    if (!is_committed && !keeps_unconfirmed_entries) {
      return false;
    }
    return replay.apply_entry(entry).map([] { return true; });
  };
  const auto end =
      visit_old_log(*replica.disk, replica.has_v1_segments, replay.get_cursor(), apply_entry);
  KESTREL_RETURN_IF_ERROR(end);
  if (keeps_unconfirmed_entries && end->cursor.index != replica.log_end.cursor.index) {
    return make_error("the log in {} ended at index {}, and now at {}", replica.directory.string(),
                      replica.log_end.cursor.index, end->cursor.index);
  }
  if (end->cursor.index > 0) {
    checkpoint_ = replay.take_checkpoint();
  }
  return {};
}

Result<std::vector<SequenceRange>> Conversion::write_directory(
    const std::filesystem::path& directory) {
  const auto disk = open_posix_disk(directory, directory / "marker");
  KESTREL_RETURN_IF_ERROR(disk);
  if (checkpoint_) {
    const std::string name = kCheckpointNames.format_name(get_position().index);
    KESTREL_RETURN_IF_ERROR(
        replace_checksummed_file(**disk, name, kCheckpointVersions.newest, checkpoint_->bytes));
    KESTREL_RETURN_IF_ERROR(verify_checkpoint(**disk));
  }
  if (group_.role != Role::kSequencer) {
    return {};
  }
  const auto digest = journal_.write_journal(**disk);
  KESTREL_RETURN_IF_ERROR(digest);
  KESTREL_RETURN_IF_ERROR(verify_journal(**disk, *digest));
  return digest->holes;
}

/// A service that loads the stored checkpoint must save the same bytes.
Result<> Conversion::verify_checkpoint(DiskReader& disk) const {
  auto stored = read_newest_checkpoint(disk, kStateCheckpointName, kCheckpointVersions);
  KESTREL_RETURN_IF_ERROR(stored);
  OldReplay replay{group_, config_, genesis_, [](EventSpan /*events*/) {}};
  if (*stored) {
    KESTREL_RETURN_IF_ERROR(replay.load_checkpoint({std::move((*stored)->payload)}));
  }
  return replay.take_checkpoint().bytes == checkpoint_->bytes
             ? Result<>{}
             : make_error("the new checkpoint does not load to the replayed state");
}

Result<std::shared_ptr<ConvertedCopy>> ConvertedCopy::create(NodeId group,
                                                             const ClusterConfig& config,
                                                             const Genesis& genesis,
                                                             std::span<const OldReplica> replicas,
                                                             bool keeps_unconfirmed_entries) {
  auto conversion = Conversion::replay(group, config, genesis, replicas, keeps_unconfirmed_entries);
  KESTREL_RETURN_IF_ERROR(conversion);
  std::string path = std::filesystem::temp_directory_path() / "kestrel-converted-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    return make_errno_error("cannot create {}", path);
  }
  auto copy = std::make_shared<ConvertedCopy>();
  copy->directory_ = path;
  KESTREL_RETURN_IF_ERROR(conversion->write_directory(path));
  return copy;
}

ConvertedCopy::~ConvertedCopy() {
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

}  // namespace kestrel::migrate
