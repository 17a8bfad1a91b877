#include "sequencer/engine_commands.h"

#include <algorithm>
#include <bit>

namespace kestrel {
namespace {

constexpr std::size_t kMaxPendingReplyCount = 4096;

void visit_engines(EngineMask engines, auto visit_index) {
  for (; engines != 0; engines &= engines - 1) {
    visit_index(std::countr_zero(engines));
  }
}

}  // namespace

void EngineCommands::send_command(const StreamEvent& event, EngineMask engines) {
  visit_engines(engines, [&](int index) {
    sent_sequences_[index] = event.sequence;
    channels_.send_message(make_engine_node(static_cast<EngineId>(index)),
                           EngineCommand{.event = event});
  });
}

void EngineCommands::send_firm_control(const FirmControl& control, EngineMask engines) {
  visit_engines(engines, [&](int index) {
    channels_.send_message(make_engine_node(static_cast<EngineId>(index)), control);
  });
}

void EngineCommands::repeat_event(const StreamEvent& event, EngineMask engines) {
  visit_engines(engines, [&](int index) {
    channels_.send_message(make_engine_node(static_cast<EngineId>(index)),
                           EngineCommand{.event = event});
  });
}

void EngineCommands::on_command_applied(NodeId engine, Sequence sequence) {
  applied_sequences_.at(engine.index) = sequence;
}

void EngineCommands::add_unfinished_command(Sequence sequence, EngineMask engines) {
  unfinished_.commands.push_back({sequence, engines});
  for (PendingReply& pending : pending_replies_) {
    pending.reply.unconfirmed_engines |= pending.reply.sequence == sequence ? engines : 0;
  }
}

bool EngineCommands::has_pending_reply(Sequence sequence) const {
  return std::ranges::any_of(pending_replies_, [&](const PendingReply& pending) {
    return pending.reply.sequence == sequence;
  });
}

void EngineCommands::on_command_finished(NodeId engine, Sequence sequence) {
  const EngineMask mask = make_engine_mask(static_cast<EngineId>(engine.index));
  const auto command = std::ranges::find_if(unfinished_.commands, [&](const auto& candidate) {
    return candidate.sequence == sequence && (candidate.engines & mask) != 0;
  });
  if (command == unfinished_.commands.end()) {
    return;
  }
  command->engines &= ~mask;
  if (command->engines == 0) {
    unfinished_.commands.erase(command);
  }
}

void EngineCommands::send_due_replies(NodeId engine) {
  for (PendingReply& pending : pending_replies_) {
    const EngineMask awaited = pending.reply.unconfirmed_engines & (EngineMask{1} << engine.index);
    if (awaited != select_unconfirmed_engines(pending.reply.sequence, awaited)) {
      pending.reply.unconfirmed_engines &= ~awaited;
      if (pending.awaits_added_engines) {
        pending.reply.unconfirmed_engines =
            select_unconfirmed_engines(pending.reply.sequence, kAllEngines);
      }
      send_reply(pending);
    }
  }
  std::erase_if(pending_replies_,
                [](const PendingReply& pending) { return pending.reply.unconfirmed_engines == 0; });
}

void EngineCommands::raise_reply_sequence(Sequence old_sequence, Sequence new_sequence) {
  for (PendingReply& pending : pending_replies_) {
    if (pending.reply.sequence == old_sequence) {
      pending.reply.sequence = new_sequence;
      if (is_confirmed(old_sequence)) {
        pending.reply.unconfirmed_engines = 0;  // send_due_replies erases it.
        send_reply(pending);
      }
    }
  }
}

void EngineCommands::extend_replies(Sequence old_sequence, const CompletedRequest& request) {
  for (PendingReply& pending : pending_replies_) {
    if (pending.reply.sequence == old_sequence) {
      pending.reply.sequence = request.sequence;
      pending.reply.unconfirmed_engines =
          select_unconfirmed_engines(request.sequence, request.engine_mask);
      send_reply(pending);
    }
  }
}

// Past the capacity the reply is left to a retry: a kill switch is never refused for capacity.
void EngineCommands::reply_when_applied(NodeId peer, const CompletedRequest& request,
                                        bool is_duplicate) {
  const PendingReply pending{
      {.status = request.status,
       .is_duplicate = is_duplicate,
       .refused_index = request.refused_index,
       .request_id = request.request_id,
       .sequence = request.sequence,
       .unconfirmed_engines = select_unconfirmed_engines(request.sequence, request.engine_mask)},
      peer,
      request.engine_mask == kAllEngines};
  send_reply(pending);
  const auto is_same_request = [&](const PendingReply& other) {
    return other.peer == peer && other.reply.request_id == request.request_id;
  };
  if (pending.reply.unconfirmed_engines != 0 && pending_replies_.size() < kMaxPendingReplyCount &&
      std::ranges::none_of(pending_replies_, is_same_request)) {
    pending_replies_.push_back(pending);
  }
}

void EngineCommands::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, sent_sequences_, applied_sequences_, pending_replies_);
}

void EngineCommands::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, sent_sequences_, applied_sequences_, pending_replies_);
}

EngineMask EngineCommands::select_unconfirmed_engines(Sequence sequence, EngineMask engines) const {
  EngineMask unconfirmed_engines = 0;
  visit_engines(engines, [&](int index) {
    if (applied_sequences_[index] < std::min(sequence, sent_sequences_[index])) {
      unconfirmed_engines |= EngineMask{1} << index;
    }
  });
  for (const UnfinishedCommands::Command& command : unfinished_.commands) {
    unconfirmed_engines |= command.sequence == sequence ? command.engines & engines : 0;
  }
  return unconfirmed_engines;
}

void EngineCommands::send_reply(const PendingReply& pending) {
  AdminReply reply = pending.reply;
  if (reply.unconfirmed_engines != 0) {
    reply.status = RequestStatus::kUnconfirmed;
  }
  channels_.send_message(pending.peer, reply);
}

}  // namespace kestrel
