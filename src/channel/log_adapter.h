#pragma once

#include <spdlog/spdlog.h>
#include <string_view>
#include <vector>

#include "core/history_id.h"
#include "core/serialization.h"
#include "replication/replica.h"

// Temporary: the interface of log format 2, on a Replica of format 1.

namespace kestrel {

using CommandTag = std::uint16_t;

struct Command {
  CommandTag tag = 0;
  Bytes body;
};

enum class HistoryCheck : std::uint8_t { kContained, kForeign };

struct AdapterHeader {
  static constexpr CommandTag kEmptyTag = 0xFF00;

  HistoryId history_id{};
  CommandTag tag = 0;
  std::uint16_t responder_index = 0;
  std::uint32_t padding = 0;
};

[[nodiscard]] inline std::optional<Command> decode_command(Bytes bytes) {
  const auto header = consume_value<AdapterHeader>(bytes);
  return header && header->tag != AdapterHeader::kEmptyTag
             ? std::optional{Command{header->tag, bytes}}
             : std::nullopt;
}

class LogStateMachine {
 public:
  virtual ~LogStateMachine() = default;
  virtual void apply_command(Command command, EntryTime time) = 0;
  virtual void prefetch_commands(std::span<const Command> commands) = 0;
  virtual bool has_unfinished_command() const = 0;
  virtual void resume_command() = 0;
  virtual void on_history_started(HistoryId history_id) = 0;
  virtual bool can_leader_defer_apply() const = 0;
  virtual void save_state(CheckpointWriter& checkpoint) const = 0;
  virtual void load_state(Bytes checkpoint) = 0;
  virtual std::size_t estimate_state_size() const = 0;
  virtual bool is_checkpoint_releasable() = 0;
  virtual bool is_checkpoint_installable(Bytes checkpoint) = 0;
  virtual bool is_backfilling() const = 0;
  virtual void load_v1_state(Bytes checkpoint) = 0;
  virtual void apply_v1_command(Bytes command, WallTime time) = 0;
  virtual void upgrade_state() = 0;
};

class LogReplica final : private StateMachine {
 public:
  LogReplica(const NodeContext& context, Disk& disk, LogStateMachine& machine)
      : context_{context}, machine_{machine}, replica_{context, disk, *this} {}

  void on_datagram(const Datagram& datagram, ClockReading now) {
    replica_.on_datagram(datagram, now);
  }
  void on_poll(ClockReading now) {
    has_proposals_ = false;
    now_ = now;
    if (has_diverged_) {
      return context_.metrics.set_state("failed", false);
    }
    replica_.on_poll(now);
    if (replica_.is_leader() && (proposed_view_ != get_view() + 1 ||
                                 proposed_responder_ != replica_.get_first_backup_index())) {
      std::ignore = propose_command(AdapterHeader::kEmptyTag, {}, now);
    }
  }
  void on_flush(ClockReading /*now*/) {}
  void on_stop() { replica_.on_stop(); }
  bool has_deferred_work() const { return has_proposals_ || replica_.has_unapplied_entries(); }
  MonotonicTime get_next_deadline() const { return now_.monotonic + 1ms; }
  bool propose(CommandTag tag, Bytes body, ClockReading now) {
    return is_leader() && propose_command(tag, body, now);
  }
  static std::size_t get_max_command_size(const ClusterConfig& config) {
    return Replica::get_max_command_size(config) - sizeof(AdapterHeader);
  }
  bool is_leader() const {
    return replica_.is_leader() && !has_diverged_ && !histories_.empty() &&
           histories_.back().id == get_own_history_id();
  }
  bool is_serving() const { return replica_.is_serving() && !has_diverged_; }
  bool is_responder() const {
    return is_serving() && responder_index_ == context_.node_id.replica_index;
  }
  std::uint8_t get_leader_index() const { return replica_.get_leader_index(); }
  std::uint64_t get_view() const { return replica_.get_view(); }
  LogTime get_log_time(ClockReading /*now*/) const { return {}; }
  std::uint64_t get_applied_index() const { return index_; }
  HistoryPosition get_history_position() const { return {histories_.back().id, index_}; }
  HistoryCheck check_history(HistoryPosition position) const {
    const auto next =
        std::ranges::upper_bound(histories_, position.index, {}, &HistoryPosition::index);
    return next != histories_.begin() && std::prev(next)->id == position.id &&
                   position.index <= index_
               ? HistoryCheck::kContained
               : HistoryCheck::kForeign;
  }
  void stop_on_divergence(std::string_view reason) {
    spdlog::error("{}", reason);
    has_diverged_ = true;
  }
  std::uint64_t request_sync() const { return index_; }
  std::uint64_t get_synced_index() const { return index_; }
  const replication::ReplicatedLog& get_log() const { return replica_.get_log(); }

  /// Skips this class's part of a checkpoint.
  static void skip_state(Bytes& checkpoint) {
    std::array<std::uint64_t, 2> numbers{};
    std::vector<HistoryPosition> histories;
    load_fields(checkpoint, numbers, histories);
  }

 private:
  HistoryId get_own_history_id() const { return HistoryId{context_.nonce + get_view()}; }
  bool propose_command(CommandTag tag, Bytes body, ClockReading now) {
    const AdapterHeader header{get_own_history_id(), tag, replica_.get_first_backup_index()};
    if (!replica_.propose(to_bytes(header), body, now)) {
      return false;
    }
    proposed_view_ = get_view() + 1;
    proposed_responder_ = header.responder_index;
    return has_proposals_ = true;
  }
  void apply_command(Bytes bytes, EntryTime time) override {
    if (has_diverged_) {
      return;
    }
    const auto header = load_value<AdapterHeader>(bytes);
    ++index_;
    responder_index_ = header.responder_index;
    if (histories_.empty() || histories_.back().id != header.history_id) {
      histories_.push_back({header.history_id, index_});
      machine_.on_history_started(header.history_id);
    }
    if (const auto command = decode_command(bytes)) {
      machine_.apply_command(*command, time);
    }
    while (machine_.has_unfinished_command()) {
      machine_.resume_command();
    }
  }
  void save_state(CheckpointWriter& checkpoint) const override {
    save_fields(checkpoint, index_, responder_index_, histories_);
    machine_.save_state(checkpoint);
  }
  void load_state(Bytes checkpoint) override {
    load_fields(checkpoint, index_, responder_index_, histories_);
    machine_.load_state(checkpoint);
  }
  std::size_t estimate_state_size() const override { return machine_.estimate_state_size(); }
  bool is_checkpoint_releasable() override { return machine_.is_checkpoint_releasable(); }
  bool is_checkpoint_installable(Bytes checkpoint) override {
    return machine_.is_checkpoint_installable(checkpoint);
  }
  bool is_backfilling() const override { return machine_.is_backfilling(); }

  NodeContext context_;
  LogStateMachine& machine_;
  Replica replica_;
  ClockReading now_;
  std::uint64_t index_ = 0;
  std::uint64_t responder_index_ = kReplicaCount;
  std::vector<HistoryPosition> histories_;
  std::uint64_t proposed_view_ = 0;
  std::uint64_t proposed_responder_ = 0;
  bool has_proposals_ = false;
  bool has_diverged_ = false;
};

}  // namespace kestrel
