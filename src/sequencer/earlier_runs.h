#pragma once

#include <algorithm>
#include <array>

#include "sequencer/account_map.h"
#include "wire/login_messages.h"

namespace kestrel {

/// For each account, the highest login numbers of the clients that it had before its last one. A
/// login with a lower number is one that its client has abandoned.
class EarlierRuns {
 public:
  static constexpr std::size_t kMaxRunCount = 4;  // For each account. The oldest is forgotten.

  [[nodiscard]] bool has_later_login(const ConditionalLoginRequest& request) const {
    const Runs* const runs = runs_.find_value(request.account_id);
    return runs != nullptr && std::ranges::any_of(*runs, [&](const Run& entry) {
             return entry.run == request.run && entry.number > request.number;
           });
  }

  /// Omits a run that has not passed number 1, so that ordinary restarts displace no entry.
  void add_run(AccountId account_id, std::uint64_t run, std::uint64_t number) {
    if (run != 0 && number > 1) {
      Runs& runs = runs_[account_id];
      const auto replaced = std::ranges::find(runs.begin(), runs.end() - 1, run, &Run::run);
      std::rotate(runs.begin(), replaced, replaced + 1);
      runs.front() = {run, number};
    }
  }

  [[nodiscard]] bool is_empty() const { return runs_.is_empty(); }
  void save_state(CheckpointWriter& checkpoint) const { runs_.save_entries(checkpoint); }
  void load_state(Bytes& checkpoint) { runs_.load_entries(checkpoint); }

 private:
  struct Run {
    std::uint64_t run = 0;
    std::uint64_t number = 0;
  };
  using Runs = std::array<Run, kMaxRunCount>;  // The newest is first.

  AccountMap<Runs> runs_;
};

}  // namespace kestrel
