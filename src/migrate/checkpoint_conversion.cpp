#include "migrate/checkpoint_conversion.h"

#include <algorithm>
#include <array>
#include <vector>

#include "channel/channel_table.h"
#include "core/checkpoint_section.h"
#include "migrate/engine_conversion.h"
#include "migrate/v1/stream_event.h"
#include "wire/sequencer_messages.h"

// The sequencer's sections are written in version 1 of their layouts, which every release reads.
// So sizes are literals, and must not follow the current structs.

namespace kestrel::migrate {
namespace {

template <std::size_t kSize>
using Record = std::array<std::byte, kSize>;

constexpr std::uint64_t kEmptyArray = 0;
constexpr std::size_t kEngineSlotCount = 64;
constexpr std::size_t kV1LedgerSize = 136;
constexpr std::size_t kLedgerSize = 152;

template <typename Element>
std::vector<Element> consume_array(Bytes& checkpoint) {
  std::vector<Element> elements;
  load_field(checkpoint, elements);
  return elements;
}

/// Each new field is at the record's end, and starts as zero.
template <std::size_t kOldSize, std::size_t kNewSize>
std::vector<Record<kNewSize>> consume_extended_array(Bytes& checkpoint) {
  std::vector<Record<kNewSize>> records;
  for (const auto& old_record : consume_array<Record<kOldSize>>(checkpoint)) {
    std::ranges::copy(old_record, records.emplace_back().begin());
  }
  return records;
}

std::uint64_t consume_count(Bytes& checkpoint) {
  std::uint64_t count = 0;
  load_field(checkpoint, count);
  return count;
}

}  // namespace

void load_v1_channels(Bytes& checkpoint, ChannelTable& channels) {
  for (std::uint64_t count = consume_count(checkpoint); count > 0; --count) {
    NodeId peer;
    load_field(checkpoint, peer);
    KESTREL_ASSERT(is_valid_peer(peer), "peer has role {} and index {}", peer.role, peer.index);
    ChannelState& state = channels.get_channel(peer).state;
    std::uint64_t received_offset = 0;
    std::uint64_t confirmed_offset = 0;
    ByteBuffer messages;
    load_fields(checkpoint, state.session, state.nonce, received_offset, confirmed_offset,
                messages);
    if (is_replicated(peer.role)) {
      state.v1_received_offset = received_offset;
      state.v1_confirmed_offset = confirmed_offset;
      state.outbound.push_messages(messages);
    }
  }
}

namespace {

class SequencerConverter {
 public:
  explicit SequencerConverter(Bytes& checkpoint) {
    load_exchange_state(checkpoint);
    load_field(checkpoint, suspended_owners_);
    load_admin_state(checkpoint);
    load_fields(checkpoint, stream_events_, stream_sequence_);
  }

  /// An engine's state of format 1 has no bands and no day number. Sequence 0 needs no
  /// confirmation.
  void send_market_data(ChannelTable& channels) const {
    const auto send_event = [&](EngineId engine_id, const v1::StreamEvent& event) {
      channels.send_message(make_engine_node(engine_id),
                            EngineCommand{.event = load_value<StreamEvent>(to_bytes(event))});
    };
    for (const v1::Instrument& instrument : instruments_) {
      send_event(instrument.engine_id,
                 make_event(v1::EventType::kInstrumentChanged, kNoAccount, instrument));
    }
    for (std::uint8_t index = 0; index < market_.engine_count; ++index) {
      send_event(EngineId{index}, make_market_event());
    }
  }

  void save_sections(CheckpointWriter& writer, const Genesis& genesis) const {
    std::vector reference_events{make_market_event()};
    reference_events.insert(reference_events.end(), reference_events_.begin(),
                            reference_events_.end());
    const auto save_exchange_state = [&](const auto&... execution_counts) {
      save_section(writer, {SectionTag::kExchangeState, 1}, last_sequence_, reference_events,
                   chain_heads_, ledgers_, execution_counts...);
    };
    genesis.first_counted_generation
        ? save_exchange_state(std::array<std::uint64_t, kEngineSlotCount>{})
        : save_exchange_state();
    save_section(writer, {SectionTag::kSuspendedOwners, 1}, suspended_owners_);
    save_section(writer, {SectionTag::kEngineCommands, 1}, sent_sequences_, applied_sequences_,
                 kEmptyArray);
    save_section(writer, {SectionTag::kPendingWithdrawals, 1}, kEmptyArray);
    save_section(writer, {SectionTag::kAdminActions, 1}, action_sequences_, kEmptyArray);
    save_section(writer, {SectionTag::kAdminBatches, 1}, kEmptyArray);
    // No converted outcome has a date, so none expires.
    save_section(writer, {SectionTag::kRequestLog, 1}, Record<10>{}, completed_requests_,
                 kEmptyArray, transfer_filter_);
    save_section(writer, {SectionTag::kStream, 1}, stream_events_, kEmptyArray,
                 v1::StreamEvent{.sequence = stream_sequence_}, stream_sequence_);
  }

 private:
  /// The MarketState of 0.1.0.
  struct Market {
    v1::MarketState v1_fields;
    std::uint16_t unnamed_start_hour = 0;
    std::uint8_t engine_count = 0;
    std::uint8_t padding = 0;
  };

  [[nodiscard]] v1::StreamEvent make_market_event() const {
    return make_event(v1::EventType::kMarketChanged, kNoAccount, market_);
  }

  void add_reference_event(v1::EventType type, const auto& body) {
    reference_events_.push_back(make_event(type, kNoAccount, body));
  }

  void load_exchange_state(Bytes& checkpoint) {
    load_fields(checkpoint, last_sequence_, market_.v1_fields, instruments_);
    chain_heads_ = consume_extended_array<16, 24>(checkpoint);
    ledgers_ = consume_extended_array<kV1LedgerSize, kLedgerSize>(checkpoint);
    for (const v1::Instrument& instrument : instruments_) {
      add_reference_event(v1::EventType::kInstrumentChanged, instrument);
    }
    for (std::uint64_t count = consume_count(checkpoint); count > 0; --count) {
      v1::Login login;
      load_fields(checkpoint, login.credential, login.account_ids);
      add_reference_event(v1::EventType::kCredentialChanged, login.credential);
      for (std::uint16_t index = 0; const AccountId account_id : login.account_ids) {
        add_reference_event(v1::EventType::kAccountBound,
                            v1::AccountBinding{login.credential.username, index++, account_id});
      }
    }
  }

  /// Unanswered requests are dropped, because their requesters' channels close.
  void load_admin_state(Bytes& checkpoint) {
    const auto applied_sequences = consume_array<Sequence>(checkpoint);
    const auto sent_sequences = consume_array<Sequence>(checkpoint);
    for (std::size_t index = 0; index < sent_sequences.size(); ++index) {
      applied_sequences_.at(index) = applied_sequences.at(index);
      sent_sequences_.at(index) = sent_sequences[index];
    }
    market_.engine_count = static_cast<std::uint8_t>(sent_sequences.size());
    consume_array<Record<40>>(checkpoint);  // Replies.
    consume_array<Record<88>>(checkpoint);  // Withdrawals.
    load_field(checkpoint, action_sequences_);
    for (std::uint64_t batch_count = consume_count(checkpoint); batch_count > 0; --batch_count) {
      NodeId peer;
      load_field(checkpoint, peer);
      consume_array<Record<80>>(checkpoint);
    }
    consume_count(checkpoint);  // The index of the oldest outcome.
    completed_requests_ = consume_extended_array<40, 48>(checkpoint);
    load_field(checkpoint, transfer_filter_);
  }

  Sequence last_sequence_{};
  Market market_;
  std::vector<v1::Instrument> instruments_;
  std::vector<v1::StreamEvent> reference_events_;  // Without the market's.
  std::vector<Record<24>> chain_heads_;
  std::vector<Record<kLedgerSize>> ledgers_;
  std::vector<Record<14>> suspended_owners_;
  std::array<Sequence, kEngineSlotCount> sent_sequences_{};
  std::array<Sequence, kEngineSlotCount> applied_sequences_{};
  std::array<Sequence, 2> action_sequences_{};  // Of the newest market change and kill.
  std::vector<Record<48>> completed_requests_;
  std::vector<std::uint64_t> transfer_filter_;
  std::vector<v1::StreamEvent> stream_events_;
  Sequence stream_sequence_{};
};

}  // namespace

ByteBuffer convert_v1_checkpoint(Bytes checkpoint, Role role, const Genesis& genesis) {
  ChannelTable channels;
  load_v1_channels(checkpoint, channels);
  CheckpointWriter writer;
  const auto save_group_sections = [&] {
    save_field(writer, kSectionsMagic);
    save_section(writer, {SectionTag::kVerifiedView, 1}, std::uint64_t{0});
    save_section(writer, SectionTag::kChannels, channels);
  };
  if (role == Role::kEngine) {
    save_group_sections();
    writer.write_bytes(convert_v1_engine_checkpoint(checkpoint));
  } else {
    const SequencerConverter converter{checkpoint};
    converter.send_market_data(channels);
    save_group_sections();
    converter.save_sections(writer, genesis);
  }
  KESTREL_ASSERT(checkpoint.empty(), "{} checkpoint bytes are unread", checkpoint.size());
  return writer.take_bytes();
}

ByteBuffer convert_v1_ledgers(Bytes ledgers) {
  ByteBuffer converted;
  while (const auto ledger = consume_value<Record<kV1LedgerSize>>(ledgers)) {
    append_value(converted, *ledger);
    append_value(converted, Record<kLedgerSize - kV1LedgerSize>{});
  }
  return converted;
}

}  // namespace kestrel::migrate
