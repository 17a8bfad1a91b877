#include "replication/entry_writer.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <utility>

namespace kestrel::replication {
namespace {

constexpr Duration kMaxTimeOffset = 4s;  // Fits EntryHeader::time_offset_ns.
/// The two clocks are not read at the same instant, so their difference varies a little.
constexpr Duration kClockJitter = 1ms;

HistoryId make_history_id(std::uint64_t nonce, std::uint64_t view) {
  return HistoryId{XXH3_64bits_withSeed(&view, sizeof(view), nonce) | 1};
}

/// Only a jump separates two entries by kUnknownDowntime, unless the whole group was paused.
std::uint32_t compute_skipped_milliseconds(EntryTime last_time, EntryTime time,
                                           Duration min_tail_age) {
  const Duration jump = time.log - last_time.log;
  if (jump < GroupClock::kUnknownDowntime) {
    return static_cast<std::uint32_t>(
        std::chrono::ceil<std::chrono::milliseconds>(jump - std::min(jump, min_tail_age)).count());
  }
  const Duration elapsed = std::clamp<Duration>(time.wall - last_time.wall, {}, jump);
  return static_cast<std::uint32_t>((jump - elapsed) / 1ms);
}

}  // namespace

EntryWriter::EntryWriter(GroupContext& group, ReplicatedLog& log, const Applier& applier,
                         std::uint64_t view)
    : group_{group},
      log_{log},
      applier_{applier},
      view_start_{view, log.get_last_index() + 1, make_history_id(group.node.nonce, view)},
      clock_difference_{get_clock_difference()},
      context_offset_{log.get_tail().offset},
      last_command_index_{log.get_last_index()} {
  group.clock.start_leading(view, log.get_last_position().view, log.get_tail().get_time().log,
                            group.now.monotonic);
  // Entries of earlier views commit only together with one of this view.
  append_context(group.replica_index);
}

bool EntryWriter::append_command(CommandTag tag, Bytes header, Bytes body) {
  if (!vote_.has_sample()) [[unlikely]] {
    return false;
  }
  const LogContext& context = log_.get_tail().context;
  if (group_.get_log_time() - context.base_time.log > max_time_offset_ ||
      group_.node.versions->get_active_version() > context.rule_version ||
      abs(get_clock_difference() - clock_difference_) > kClockJitter) [[unlikely]] {
    has_commands_ = true;
    if (!append_context(context.responder_index)) {
      return false;
    }
  }
  const Duration time_offset = group_.get_log_time() - context.base_time.log;
  const bool is_appended = record_append(log_.append_new_entry(tag, header, body, time_offset));
  last_command_index_ = log_.get_last_index();
  return is_appended;
}

void EntryWriter::poll(std::uint8_t responder_index) {
  const LogContext& context = log_.get_tail().context;
  const Duration age = group_.get_log_time() - context.base_time.log;
  // Readers of the files learn of commits only from these entries.
  const bool is_commit_unrecorded =
      context.commit_index < std::min(last_command_index_, log_.get_commit_index());
  if (context.view != view_start_.view || context.responder_index != responder_index ||
      (is_commit_unrecorded && age >= group_.config.heartbeat_interval) ||
      age >= GroupClock::kMaxUnloggedTime || select_rule_version() > context.rule_version ||
      get_interval_bytes() >= applier_.get_checkpoint_interval()) {
    append_context(responder_index);
  } else if (stall_start_time_ && !log_.get_store().reserve_entry(kMaxEntrySize).empty()) {
    stall_start_time_.reset();
  }
}

std::uint64_t EntryWriter::get_interval_bytes() const {
  const LogCursor& tail = log_.get_tail();
  return tail.context.interval_bytes + tail.offset - context_offset_;
}

/// An earlier leader's activation stays even if it is not committed, because this view commits it.
RuleVersion EntryWriter::select_rule_version() const {
  return std::max({log_.get_tail().context.rule_version, group_.node.versions->get_active_version(),
                   proposed_version_});
}

bool EntryWriter::append_context(std::uint8_t responder_index) {
  // A checkpoint after the view's first entry could meet a command that the upgrade has started.
  const bool is_checkpoint = log_.get_last_index() >= view_start_.index &&
                             get_interval_bytes() >= applier_.get_checkpoint_interval();
  LogContext context{.view = view_start_.view,
                     .history_id = view_start_.history_id,
                     .genesis_id = group_.genesis_id,
                     .base_time = {log_.get_tail().get_time().wall, group_.get_log_time()},
                     .commit_index = log_.get_commit_index(),
                     .interval_bytes = is_checkpoint ? 0 : get_interval_bytes(),
                     .responder_index = responder_index,
                     .is_checkpoint = is_checkpoint,
                     .is_wall_frozen = true,
                     .rule_version = select_rule_version()};
  if (log_.get_last_index() < view_start_.index) {
    context.skipped_milliseconds = compute_skipped_milliseconds(
        log_.get_tail().get_time(), {group_.now.wall, context.base_time.log},
        log_.get_min_tail_age());
  }
  // Until the first command, no backup may have reported its clock.
  if (has_commands_) {
    set_wall_time(context);
  }
  if (!record_append(log_.append_new_entry(kContextTag, {}, to_bytes(context), {}))) {
    max_time_offset_ = -1ns;
    return false;
  }
  context_offset_ = log_.get_tail().offset;
  return true;
}

/// `context` has the last entry's wall time, which the log keeps until the clock has passed it.
void EntryWriter::set_wall_time(LogContext& context) {
  follow_clock_step();
  const WallTime time = group_.now.wall + vote_.get_correction();
  const Duration log_lead = context.base_time.wall - time;
  context.is_wall_frozen = log_lead > Duration{};
  max_time_offset_ = context.is_wall_frozen ? std::min(log_lead, group_.config.heartbeat_interval)
                                            : kMaxTimeOffset;
  context.base_time.wall = std::max(context.base_time.wall, time);

  const Duration skew = std::max(vote_.get_max_difference(), log_lead);
  const bool is_skewed = skew > WallClockVote::kTolerance;
  group_.metrics.clock_skew_seconds.set(skew / 1s);
  if (is_skewed && !has_reported_skew_) {
    spdlog::error(
        "{}: wall clocks differ by {} s; timestamps are this host's clock plus {} s, and stay "
        "constant for {} s",
        group_.name, skew / 1s, vote_.get_correction() / 1s, std::max(log_lead, Duration{}) / 1s);
  }
  has_reported_skew_ = is_skewed;
}

void EntryWriter::follow_clock_step() {
  const Duration step =
      get_clock_difference() - std::exchange(clock_difference_, get_clock_difference());
  if (abs(step) > WallClockVote::kTolerance) {
    vote_.on_leader_clock_step(step);
  }
  if (abs(step) > kClockJitter) {
    max_time_offset_ = -1ns;
  }
}

void EntryWriter::add_clock_sample(std::size_t backup_number, const Ack& ack) {
  follow_clock_step();
  const Duration previous_correction = vote_.get_correction();
  // Half of the range, so that no difference of two clocks overflows.
  const WallTime backup_time =
      std::clamp(ack.wall_time, WallTime{Duration::min() / 2}, WallTime{Duration::max() / 2});
  vote_.add_sample(backup_number, backup_time - group_.now.wall,
                   group_.get_log_time() - ack.echoed_send_time, group_.now.wall,
                   log_.get_tail().get_time().wall);
  if (vote_.get_correction() != previous_correction) {
    max_time_offset_ = -1ns;
  }
}

bool EntryWriter::record_append(bool is_appended) {
  if (is_appended) {
    stall_start_time_.reset();
  } else if (!stall_start_time_) {
    stall_start_time_ = group_.active_time;
  }
  return is_appended;
}

}  // namespace kestrel::replication
