#include "replication/restart_rule.h"

#include <algorithm>

namespace kestrel::replication {
namespace {

/// Returns whether `owner` provably has every entry that it wrote in `view`. No replica leads a
/// view again after a restart, so even an old copy of a cleanly stopped leader's disk does. After a
/// power loss it may not, even in fsync mode: two backups commit without the leader's sync.
bool has_whole_view(const Status& owner, std::uint64_t view) {
  return owner.integrity == Integrity::kIntact ||
         (owner.integrity == Integrity::kClosed && owner.last_position.view == view);
}

/// Returns the lowest view of which the most recent log may lack committed entries.
std::uint64_t find_first_uncertain_view(const GroupStatus& statuses) {
  // A log with an entry of some view holds everything that was committed in lower views.
  const auto& most_recent = std::ranges::max(statuses, {}, &Status::last_position);
  const std::uint64_t highest_view = std::ranges::max(statuses, {}, &Status::view).view;
  std::uint64_t view = std::max<std::uint64_t>(most_recent.last_position.view, 1);
  while (view <= highest_view && has_whole_view(statuses[get_view_owner(view)], view)) {
    ++view;
  }
  return view;
}

std::string describe_replicas(const GroupStatus& statuses) {
  std::string description;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const Status& status = statuses[index];
    description += fmt::format("; replica {} is {} at view {} index {}", index,
                               describe_integrity(status.integrity), status.last_position.view,
                               status.last_position.index);
  }
  return description;
}

}  // namespace

Result<> check_group_restart(const GroupStatus& statuses) {
  const std::uint64_t uncertain_view = find_first_uncertain_view(statuses);
  std::size_t faulty_disk_count = 0;
  bool has_lost_tail = false;
  for (const Status& status : statuses) {
    const bool has_acknowledged = status.voter_view >= uncertain_view;
    has_lost_tail |= status.integrity == Integrity::kUnsynced && has_acknowledged;
    if (status.integrity == Integrity::kEmpty ||
        (status.integrity == Integrity::kDamaged && has_acknowledged)) {
      ++faulty_disk_count;
    }
  }
  // An entry has two copies. One lost tail already blocks the restart, because the other copy may
  // have been on a disk that was replaced by an old one, which nothing reveals.
  if (has_lost_tail || faulty_disk_count > 1) {
    return make_error("acknowledged entries of view {} or later may be lost{}", uncertain_view,
                      describe_replicas(statuses));
  }
  return {};
}

const char* describe_integrity(Integrity integrity) {
  constexpr std::array kDescriptions{"intact",
                                     "synced",
                                     "possibly missing its unsynced tail",
                                     "missing acknowledged entries",
                                     "empty",
                                     "cleanly stopped"};
  return kDescriptions.at(to_underlying(integrity));
}

}  // namespace kestrel::replication
