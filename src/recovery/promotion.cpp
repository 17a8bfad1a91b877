#include "recovery/promotion.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <ranges>
#include <thread>

#include "admin/audit/kill_row_export.h"
#include "admin/event_json.h"
#include "cluster/layout_changes.h"
#include "config/deployment_file.h"
#include "config/genesis_file.h"
#include "config/password_key_record.h"
#include "config/whole_file.h"
#include "recovery/audit_files.h"
#include "recovery/generation_record.h"
#include "recovery/new_generation.h"
#include "recovery/promotion_record.h"
#include "recovery/standby_process.h"
#include "recovery/synced_position.h"
#include "recovery/voided_executions.h"
#include "replication/log_replay.h"
#include "storage/posix_disk.h"
#include "storage/posix_open_file.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStagedAuditName = "audit.staged";
constexpr Duration kLockTimeout = 30s;
constexpr Duration kLockInterval = 20ms;
/// Bounds the time for which a promotion reads the trade journal.
constexpr std::uint64_t kMaxVerifiedEventCount = 50'000'000;

/// Fails if the genesis or the secrets were replaced by files that do not belong to the copy.
Result<> check_files_match_copy(const Deployment& standby, const Genesis& genesis) {
  const auto log_end =
      open_posix_disk_reader(standby.get_directory() / kBackupSequencerName)
          .and_then([](const auto& disk) { return find_last_stored_cursor(*disk); });
  if (!log_end || log_end->index == 0) {
    return make_error("{} has no copy of the sequencer's log{}", standby.get_directory().string(),
                      log_end ? "; the standby has never caught up, or its files are corrupt"
                              : ": " + log_end.error().message);
  }
  if (const std::uint64_t id = log_end->context.genesis_id; id != 0 && id != genesis.id) {
    return make_error(
        "{} belongs to another cluster or generation: its id is {:016x}, but the copied log has "
        "{:016x}",
        standby.genesis_path.string(), genesis.id, id);
  }
  return check_password_key(standby);
}

/// Fails if the state of `plan` may lack a confirmed action.
Result<> check_state_is_complete(const RestorePlan& plan, const fs::path& standby_directory,
                                 std::optional<unsigned> highest_generation) {
  const auto promotion = read_promotion(standby_directory / kPromotionName);
  KESTREL_RETURN_IF_ERROR(promotion);
  // Otherwise the later generation is this copy's own promotion.
  if (highest_generation > plan.genesis.generation &&
      promotion->value_or(Promotion{}).genesis_id == 0) {
    return make_error("the copy is of generation {}, but generation {} has followed it",
                      plan.genesis.generation, *highest_generation);
  }
  const auto position = read_synced_position(standby_directory);
  KESTREL_RETURN_IF_ERROR(position);
  if (!*position) {
    return make_error("the standby has not finished its first copy");
  }
  if (plan.state.log_end.index < (*position)->log_index) {
    return make_error(
        "the copied log is corrupt: it ends at index {}, but was synced through index {} and "
        "sequence {}",
        plan.state.log_end.index, (*position)->log_index, (*position)->sequence);
  }
  return {};
}

/// Fills `directory` with the audit record to install. Returns why that may lack confirmed actions.
Result<std::vector<std::string>> stage_audit_record(const RestorePlan& plan,
                                                    const fs::path& standby_directory,
                                                    const fs::path& directory) {
  const auto sizes = read_synced_audit_sizes(standby_directory);
  auto losses = salvage_audit_files(standby_directory / kBackupAuditName,
                                    sizes.value_or(AuditSizes{}), directory);
  KESTREL_RETURN_IF_ERROR(losses);
  if (!sizes) {
    losses->push_back(sizes.error().message);
  }
  // The log has the record of a kill that the copy of the audit record may lack.
  KESTREL_RETURN_IF_ERROR(
      write_kill_records(directory, admin::make_kill_records(plan.state.kill_audit_rows)));
  return losses;
}

/// The generation record reaches a promotion's generation once its cluster is installed.
Result<> check_is_first_promotion(const fs::path& standby_directory,
                                  std::optional<unsigned> highest_generation) {
  const auto promotion = read_promotion(standby_directory / kPromotionName);
  KESTREL_RETURN_IF_ERROR(promotion);
  if (*promotion && (*promotion)->genesis_id != 0 &&
      highest_generation >= (*promotion)->generation) {
    return make_error(
        "{} was already promoted to generation {}; to void that cluster too, fence it and pass "
        "--generation {}",
        standby_directory.string(), (*promotion)->generation, *highest_generation + 1);
  }
  return {};
}

Result<FileDescriptor> wait_for_lock(const fs::path& directory) {
  const MonotonicTime deadline = read_clocks().monotonic + kLockTimeout;
  while (true) {
    auto lock = lock_path(directory, O_RDONLY | O_DIRECTORY);
    if (lock || read_clocks().monotonic >= deadline) {
      return lock;
    }
    std::this_thread::sleep_for(kLockInterval);
  }
}

/// A running standby writes to neither its log nor its journal until the result is destroyed.
Result<std::pair<FileDescriptor, FileDescriptor>> pause_follower(
    const fs::path& standby_directory) {
  auto request = wait_for_lock(standby_directory);
  KESTREL_RETURN_IF_ERROR(request);
  auto disk_lock = wait_for_lock(standby_directory / kBackupSequencerName);
  if (!disk_lock) {
    return make_error("{}; stop the standby, and repeat the promotion", disk_lock.error().message);
  }
  return std::pair{std::move(*request), std::move(*disk_lock)};
}

/// Returns the sequence that precedes the newest kMaxVerifiedEventCount events, or 0.
Sequence find_verification_start(const Genesis& next_genesis) {
  std::uint64_t remaining_count = kMaxVerifiedEventCount;
  for (const Sequence last : next_genesis.previous_last_sequences | std::views::reverse) {
    const std::uint64_t count = last - get_generation_range(get_generation(last)).after;
    if (count > remaining_count) {
      return last - remaining_count;
    }
    remaining_count -= count;
  }
  return {};
}

Result<std::string> describe_journal_losses(const Genesis& next_genesis,
                                            const fs::path& directory) {
  const Sequence start = find_verification_start(next_genesis);
  const auto holes = find_carried_holes(directory, next_genesis, start);
  KESTREL_RETURN_IF_ERROR(holes);
  std::string text;
  for (const SequenceRange& hole : *holes) {
    text += fmt::format(
        "The trade journal has lost the sequences {} to {}. They are valid and count in the "
        "balances, but cannot be exported.\n",
        hole.after + 1, hole.last);
  }
  if (start != Sequence{}) {
    text += fmt::format("The trade journal was not verified through sequence {}.\n", start);
  }
  return text;
}

/// `completeness` is the result of check_state_is_complete.
std::string describe_state_losses(const RestorePlan& plan, const Result<>& completeness) {
  const Sequence last_sequence = plan.state.last_sequence;
  std::string text = fmt::format(
      "Generation {} survives through sequence {}. The copied log ends at {}.\n"
      "All open orders, and each event and action with a later sequence, are void.\n",
      plan.genesis.generation, last_sequence, format_time(plan.state.log_end.get_time().wall));
  if (!completeness) {
    text += fmt::format("Confirmed actions may be void too, because {}.\n",
                        completeness.error().message);
  }
  for (const std::string& line : describe_surviving_matches(plan.cluster.get_deployment().cluster,
                                                            plan.genesis, plan.state)) {
    text += line + "\n";
  }
  if (const unsigned next = plan.state.next_genesis.generation;
      next > plan.genesis.generation + 1U) {
    text += fmt::format("Each later generation before {} is void.\n", next);
  }
  return text;
}

/// `causes` is the result of stage_audit_record.
std::string describe_audit_losses(const SurvivingState& state, const fs::path& audit_directory,
                                  std::span<const std::string> causes) {
  std::string text;
  for (const std::string& cause : causes) {
    text += fmt::format("The audit record may lack confirmed actions, because {}.\n", cause);
  }
  if (const auto sequences =
          list_unaudited_sequences(audit_directory, state.next_genesis.completed_requests);
      !sequences.empty()) {
    text += fmt::format("The actions at these sequences survive without an audit record: {}.\n",
                        fmt::join(sequences, ", "));
  }
  const AuditedRequests requests = read_audited_requests({&audit_directory, 1});
  if (const std::ranges::subrange lost{requests.upper_bound(state.last_sequence), requests.end()};
      !lost.empty()) {
    text += fmt::format("The audit record has void actions at these sequences: {}.\n",
                        fmt::join(lost | std::views::keys, ", "));
  }
  return text;
}

Result<BackupSummary> fill_cluster_directory(const Deployment& standby, const Genesis& genesis,
                                             const RestoreOptions& options, bool accepts_data_loss,
                                             PromotionSummary& summary) {
  const fs::path standby_directory = standby.get_directory();
  auto layout = load_unresolved_layout(standby.config_path);
  KESTREL_RETURN_IF_ERROR(layout);
  layout->config_path = options.directory / kConfigFileName;
  layout->standby.address.clear();
  KESTREL_RETURN_IF_ERROR(replace_hosts(*layout, options.host_entries));
  KESTREL_RETURN_IF_ERROR(write_config(std::move(*layout)));
  KESTREL_RETURN_IF_ERROR(check_no_node_answers(standby));
  KESTREL_RETURN_IF_ERROR(check_files_match_copy(standby, genesis));
  const auto locks = pause_follower(standby_directory);
  KESTREL_RETURN_IF_ERROR(locks);
  const auto highest_generation = read_highest_generation(standby);
  KESTREL_RETURN_IF_ERROR(highest_generation);
  if (options.min_generation == 0) {
    KESTREL_RETURN_IF_ERROR(check_is_first_promotion(standby_directory, *highest_generation));
  }
  const auto plan =
      plan_restore(standby_directory, options.directory, options.launch,
                   std::max(options.min_generation, highest_generation->value_or(0) + 1));
  KESTREL_RETURN_IF_ERROR(plan);
  const Genesis& next_genesis = plan->state.next_genesis;
  const Result<> completeness =
      check_state_is_complete(*plan, standby_directory, *highest_generation);
  const fs::path audit_directory = options.directory / kStagedAuditName;
  fs::remove_all(audit_directory);  // An earlier attempt in a prepared directory leaves it.
  const auto audit_losses = stage_audit_record(*plan, standby_directory, audit_directory);
  KESTREL_RETURN_IF_ERROR(audit_losses);
  if (!accepts_data_loss && (!completeness || !audit_losses->empty())) {
    return make_error(
        "{} may lack confirmed actions, because {}; use a more recent copy or the old site, or "
        "pass --accept-data-loss",
        standby_directory.string(),
        completeness ? audit_losses->front() : completeness.error().message);
  }
  KESTREL_RETURN_IF_ERROR(
      check_generation_is_known(standby, genesis.generation, options.min_generation));

  const auto staged =
      stage_restore(*plan, standby_directory, audit_directory, JournalTransfer::kLink);
  KESTREL_RETURN_IF_ERROR(staged);
  const auto journal_losses = describe_journal_losses(next_genesis, staged->journal_directory);
  KESTREL_RETURN_IF_ERROR(journal_losses);
  summary.loss_statement = describe_state_losses(*plan, completeness) +
                           describe_audit_losses(plan->state, audit_directory, *audit_losses) +
                           *journal_losses;
  fs::remove_all(audit_directory);
  summary.statement_path =
      options.directory / fmt::format("loss-statement.generation-{}.txt", genesis.generation);
  KESTREL_RETURN_IF_ERROR(
      replace_whole_file(summary.statement_path, summary.loss_statement, kPublicFileMode));

  // This record stops the old site for good, so only the renames of the staged files follow it.
  KESTREL_RETURN_IF_ERROR(write_promotion(standby_directory / kPromotionName,
                                          {next_genesis.generation, next_genesis.id}));
  KESTREL_RETURN_IF_ERROR(install_restore(*plan));
  KESTREL_RETURN_IF_ERROR(record_generation(standby, next_genesis.generation));
  return staged->summary;
}

}  // namespace

Result<PromotionSummary> promote_standby(const fs::path& standby_directory,
                                         const RestoreOptions& options, bool accepts_data_loss) {
  const auto standby = load_standby_deployment(standby_directory);
  KESTREL_RETURN_IF_ERROR(standby);
  const auto genesis = load_genesis(*standby);
  KESTREL_RETURN_IF_ERROR(genesis);
  PromotionSummary summary;
  auto restore = create_cluster_directory(options.directory, [&] {
    return fill_cluster_directory(*standby, *genesis, options, accepts_data_loss, summary);
  });
  KESTREL_RETURN_IF_ERROR(restore);
  summary.restore = std::move(*restore);
  return summary;
}

}  // namespace kestrel
