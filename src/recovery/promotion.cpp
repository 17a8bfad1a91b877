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
#include "config/secrets.h"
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

constexpr Duration kLockTimeout = 30s;
constexpr Duration kLockInterval = 20ms;
/// Bounds the time for which a promotion reads the trade journal.
constexpr std::uint64_t kMaxVerifiedEventCount = 50'000'000;

/// Returns the end of the standby's log, which may be growing.
Result<LogCursor> find_log_end(const fs::path& standby_directory) {
  auto end = open_posix_disk_reader(standby_directory / kBackupSequencerName)
                 .and_then([](const auto& disk) { return find_last_stored_cursor(*disk); });
  if (!end || end->index == 0) {
    return make_error("{} has no copy of the sequencer's log{}", standby_directory.string(),
                      end ? "; the standby has never caught up, or its files are corrupt"
                          : ": " + end.error().message);
  }
  return end;
}

/// Fails if the genesis or the secrets were replaced by files that do not belong to the copy.
Result<> check_files_match_copy(const Deployment& standby, const Genesis& genesis) {
  const auto log_end = find_log_end(standby.get_directory());
  KESTREL_RETURN_IF_ERROR(log_end);
  if (const std::uint64_t id = log_end->context.genesis_id; id != 0 && id != genesis.id) {
    return make_error(
        "{} belongs to another cluster or generation: its id is {:016x}, but the copied log has "
        "{:016x}",
        standby.genesis_path.string(), genesis.id, id);
  }
  return check_password_key(standby);
}

/// Fails if the copy may lack a confirmed action.
Result<> check_copy_is_complete(const fs::path& standby_directory, const Genesis& genesis,
                                std::optional<unsigned> highest_generation) {
  const auto promotion = read_promotion(standby_directory / kPromotionName);
  KESTREL_RETURN_IF_ERROR(promotion);
  // Otherwise the later generation is this copy's own promotion.
  if (highest_generation > genesis.generation && promotion->value_or(Promotion{}).genesis_id == 0) {
    return make_error("the copy is of generation {}, but generation {} has followed it",
                      genesis.generation, *highest_generation);
  }
  // It is read first, because the log of a running standby grows.
  const auto position = read_synced_position(standby_directory);
  KESTREL_RETURN_IF_ERROR(position);
  const auto log_end = find_log_end(standby_directory);
  KESTREL_RETURN_IF_ERROR(log_end);
  if (!*position) {
    return make_error("the standby has not finished its first copy");
  }
  if (log_end->index < (*position)->log_index) {
    return make_error(
        "the copied log is corrupt: it ends at index {}, but was synced through index {} and "
        "sequence {}",
        log_end->index, (*position)->log_index, (*position)->sequence);
  }
  return {};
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

/// A running standby releases the lock once it has read the record.
Result<FileDescriptor> stop_follower(const fs::path& standby_directory, const Genesis& genesis) {
  if (const fs::path path = standby_directory / kPromotionName; !fs::exists(path)) {
    KESTREL_RETURN_IF_ERROR(write_promotion(path, {genesis.generation + 1U}));
  }
  const MonotonicTime deadline = read_clocks().monotonic + kLockTimeout;
  while (true) {
    auto lock = lock_path(standby_directory / kBackupSequencerName, O_RDONLY | O_DIRECTORY);
    if (lock || read_clocks().monotonic >= deadline) {
      return lock;
    }
    std::this_thread::sleep_for(kLockInterval);
  }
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

Result<std::string> describe_journal_losses(const SurvivingState& state) {
  const Sequence start = find_verification_start(state.next_genesis);
  const auto holes = find_journal_holes(state, start);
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

/// `completeness` is the result of check_copy_is_complete.
Result<std::string> format_loss_statement(const RestorePlan& plan,
                                          const fs::path& standby_directory, WallTime end_time,
                                          const Result<>& completeness) {
  const Sequence last_sequence = plan.state.last_sequence;
  std::string text = fmt::format(
      "Generation {} survives through sequence {}. The copied log ends at {}.\n"
      "All open orders, and each event and action with a later sequence, are void.\n",
      plan.genesis.generation, last_sequence, format_time(end_time));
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
  const fs::path audit_directory = standby_directory / kBackupAuditName;
  const AuditedRequests requests = read_audited_requests({&audit_directory, 1});
  if (const std::ranges::subrange lost{requests.upper_bound(last_sequence), requests.end()};
      !lost.empty()) {
    text += fmt::format("The audit record has void actions at these sequences: {}.\n",
                        fmt::join(lost | std::views::keys, ", "));
  }
  return describe_journal_losses(plan.state).map([&](const std::string& lines) {
    return text + lines;
  });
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
  const auto highest_generation = read_highest_generation(standby);
  KESTREL_RETURN_IF_ERROR(highest_generation);
  const Result<> completeness =
      check_copy_is_complete(standby_directory, genesis, *highest_generation);
  if (!completeness && !accepts_data_loss) {
    return make_error(
        "{} may lack confirmed actions, because {}; use a more recent copy or the old site, or "
        "pass --accept-data-loss",
        standby_directory.string(), completeness.error().message);
  }
  KESTREL_RETURN_IF_ERROR(
      check_generation_is_known(standby, genesis.generation, options.min_generation));
  if (options.min_generation == 0) {
    KESTREL_RETURN_IF_ERROR(check_is_first_promotion(standby_directory, *highest_generation));
  }

  const auto lock = stop_follower(standby_directory, genesis);
  KESTREL_RETURN_IF_ERROR(lock);
  const auto log_end = find_log_end(standby_directory);
  KESTREL_RETURN_IF_ERROR(log_end);
  const auto plan =
      plan_restore(standby_directory, options.directory, options.launch,
                   std::max(options.min_generation, highest_generation->value_or(0) + 1));
  KESTREL_RETURN_IF_ERROR(plan);
  const Genesis& next_genesis = plan->state.next_genesis;
  if (next_genesis.engine_count > standby.cluster.engine_count) {
    return make_error(
        "the cluster had {} engines, but {} has {}; replace that file with the cluster's, or run "
        "`kestrel cluster add-engine` on it, and repeat the promotion",
        next_genesis.engine_count, standby.config_path.string(), standby.cluster.engine_count);
  }
  auto statement =
      format_loss_statement(*plan, standby_directory, log_end->get_time().wall, completeness);
  KESTREL_RETURN_IF_ERROR(statement);
  KESTREL_RETURN_IF_ERROR(write_promotion(standby_directory / kPromotionName,
                                          {next_genesis.generation, next_genesis.id}));
  summary.loss_statement = std::move(*statement);
  summary.statement_path =
      options.directory / fmt::format("loss-statement.generation-{}.txt", genesis.generation);
  KESTREL_RETURN_IF_ERROR(
      replace_whole_file(summary.statement_path, summary.loss_statement, kPublicFileMode));
  // The log has the record of a kill that the copy of the audit record may lack.
  KESTREL_RETURN_IF_ERROR(write_kill_records(
      standby_directory / kBackupAuditName, admin::make_kill_records(plan->state.kill_audit_rows)));
  auto restore = install_restore(*plan, standby_directory, JournalTransfer::kLink);
  KESTREL_RETURN_IF_ERROR(restore);
  // The old site may have retired the standby's token, which nothing here can reveal.
  Deployment promoted = plan->cluster.get_deployment();
  KESTREL_RETURN_IF_ERROR(read_secrets(promoted));
  reset_admin_token(promoted);
  KESTREL_RETURN_IF_ERROR(write_secrets(std::move(promoted)));
  KESTREL_RETURN_IF_ERROR(record_generation(standby, next_genesis.generation));
  return restore;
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
