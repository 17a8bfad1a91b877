#include "migrate/v1_state.h"

#include "migrate/v1/engine.h"
#include "migrate/v1/reference_log.h"
#include "migrate/v1/sequencer.h"

namespace kestrel {
namespace {

v1::Genesis make_v1_genesis(const Genesis& genesis) {
  v1::Genesis result{
      .generation = genesis.generation,
      .market = {genesis.market.day_number, static_cast<v1::MarketPhase>(genesis.market.phase)},
      .expired_transfer_filter = genesis.expired_transfer_filter};
  for (const Instrument& instrument : genesis.instruments) {
    result.instruments.push_back({instrument.symbol, instrument.id, instrument.engine_id,
                                  instrument.is_halted, instrument.tick_size, instrument.lower_band,
                                  instrument.upper_band, instrument.highest_upper_band});
  }
  for (const GenesisAccount& account : genesis.accounts) {
    result.accounts.push_back({account.id, account.balance, account.filled,
                               std::bit_cast<v1::AccountLimits>(account.limits), account.is_killed,
                               account.restricted_instruments});
  }
  for (const Login& login : genesis.logins) {
    result.logins.push_back({std::bit_cast<v1::Credential>(login.credential), login.account_ids});
  }
  for (const CompletedRequest& request : genesis.completed_requests) {
    result.completed_requests.push_back(
        load_value<v1::CompletedRequest>(to_bytes(request)));  // A prefix.
  }
  return result;
}

/// The sequencer, and the part of its stream server that a checkpoint holds.
class SequencerService final : public v1::Service {
 public:
  SequencerService(const v1::Context& context, v1::ChannelTable& channels, V1State::EventSink sink)
      : sink_{std::move(sink)},
        last_sequence_{get_generation_base(context.genesis.generation)},
        sequencer_{context, channels, [this](v1::EventSpan events) { on_events(events); }} {}

  void on_messages(NodeId peer, Bytes messages, WallTime time) override {
    sequencer_.on_messages(peer, messages, time);
  }

  void on_channel_closed(NodeId peer) override { sequencer_.on_channel_closed(peer); }

  void save_state(CheckpointWriter& checkpoint) const override {
    sequencer_.save_state(checkpoint);
    save_fields(checkpoint, reference_log_.read_events(Sequence{}, SIZE_MAX), last_sequence_);
  }

  void load_state(Bytes& checkpoint) override {
    std::vector<v1::StreamEvent> events;
    sequencer_.load_state(checkpoint);
    load_fields(checkpoint, events, last_sequence_);
    reference_log_ = {};
    for (const v1::StreamEvent& event : events) {
      reference_log_.append_event(event);
    }
  }

 private:
  void on_events(v1::EventSpan events) {
    for (const v1::StreamEvent& event : events) {
      last_sequence_ = event.sequence;
      if (event.account_id == kNoAccount) {
        reference_log_.append_event(event);
      }
    }
    sink_(std::as_bytes(events));
  }

  V1State::EventSink sink_;
  Sequence last_sequence_;
  v1::ReferenceLog reference_log_;
  v1::Sequencer sequencer_;
};

}  // namespace

struct V1State::Machine {
  v1::Context context;
  v1::ChannelTable channels;
  std::unique_ptr<v1::Service> service;
};

V1State::V1State(const NodeContext& context, std::size_t engine_count, EventSink sink)
    : machine_{std::make_unique<Machine>(Machine{
          {context.node_id, context.nonce, engine_count, make_v1_genesis(context.genesis)}})} {
  auto& [v1_context, channels, service] = *machine_;
  if (context.node_id.role == Role::kEngine) {
    service = std::make_unique<v1::Engine>(v1_context, channels);
  } else {
    service = std::make_unique<SequencerService>(v1_context, channels, std::move(sink));
  }
}

V1State::~V1State() = default;

void V1State::load_state(Bytes checkpoint) {
  machine_->channels.load_state(checkpoint);
  machine_->service->load_state(checkpoint);
  KESTREL_ASSERT(checkpoint.empty(), "{} checkpoint bytes are unread", checkpoint.size());
}

void V1State::apply_command(Bytes command, WallTime time) {
  const auto header = load_value<v1::CommandHeader>(command);
  v1::ChannelState& state = machine_->channels.get_channel(header.peer).state;
  const std::uint32_t session = state.session;
  const bool was_open = state.is_open();
  const Bytes messages = state.apply_segment(header.segment, command.subspan(sizeof(header)));
  if (state.session != session && was_open) {
    machine_->service->on_channel_closed(header.peer);
  }
  if (state.session == header.segment.session) {
    machine_->service->on_messages(header.peer, messages, time);
  }
}

ByteBuffer V1State::save_state() const {
  CheckpointWriter checkpoint;
  machine_->channels.save_state(checkpoint);
  machine_->service->save_state(checkpoint);
  return checkpoint.take_bytes();
}

}  // namespace kestrel
