#include <gmock/gmock.h>

#include <vector>

#include "core/checkpoint_section.h"
#include "migrate/checkpoint_conversion.h"
#include "migrate/v1/sequencer.h"
#include "sequencer/sequencer.h"
#include "support/service_harness.h"

namespace kestrel {
namespace {

constexpr NodeId kAdmin{Role::kAdmin};
constexpr NodeId kGateway = make_gateway_node(GatewayId{0});
constexpr AccountId kAccount{7};
constexpr Username kUsername = *pad_text<Username>("NORTH");
constexpr Instrument kInstrument{
    *pad_text<Symbol>("ACME"), {}, EngineId{2}, false, Price{1}, Price{1}, Price{9}, Price{9}};

/// Runs the frozen sequencer, with 3 engines, and converts its state for a genesis that says 2.
class V1ConversionTest : public testing::Test {
 protected:
  V1ConversionTest() {
    old_channels_.get_channel(kAdmin).state.nonce = 1;
    old_channels_.get_channel(kGateway).state.nonce = 1;
  }

  void send_old_message(NodeId peer, const auto& message) {
    old_sequencer_.on_messages(peer, to_bytes(message), {});
  }

  /// Returns the request as the current admin node would repeat it.
  AdminRequest send_old_request(std::uint64_t request_id, const StreamEvent& event,
                                bool is_continued = false) {
    const AdminRequest request{.is_continued = is_continued,
                               .request_id = RequestId{request_id},
                               .event = event,
                               .request_id_high = 99,
                               .engine_count = 3};
    send_old_message(kAdmin, load_value<v1::AdminRequest>(to_bytes(request)));
    return request;
  }

  void convert_state() {
    CheckpointWriter writer;
    save_fields(writer, v1::ChannelTable{}, old_sequencer_, std::vector<StreamEvent>{},
                events_.back().sequence);
    const ByteBuffer checkpoint =
        migrate::convert_v1_checkpoint(writer.take_bytes(), Role::kSequencer, harness_.genesis);
    Bytes bytes = Bytes{checkpoint}.subspan(sizeof(kSectionsMagic));
    ASSERT_TRUE(consume_section(bytes, SectionTag::kVerifiedView));
    load_section(bytes, SectionTag::kChannels, harness_.channels);
    sequencer_.load_state(bytes);
    EXPECT_TRUE(consume_section(bytes, SectionTag::kStream) && bytes.empty());
    harness_.open_channel(kAdmin);
  }

  AdminReply submit_batch(const std::vector<AdminRequest>& batch) {
    sequencer_.on_messages(kAdmin, std::as_bytes(std::span{batch}), {});
    return harness_.take_messages<AdminReply>(kAdmin).at(0);
  }

  v1::Context old_context_{make_sequencer_node(), 1, 3, {.accounts = {{kAccount, Money{1'000}}}}};
  v1::ChannelTable old_channels_;
  std::vector<StreamEvent> events_;
  v1::Sequencer old_sequencer_{old_context_, old_channels_, [this](v1::EventSpan events) {
                                 for (const v1::StreamEvent& event : events) {
                                   events_.push_back(load_value<StreamEvent>(to_bytes(event)));
                                 }
                               }};
  ServiceHarness harness_{make_sequencer_node(), {.accounts = {{kAccount, Money{1'000}}}}};
  Sequencer sequencer_{harness_.context, harness_.channels, [](EventSpan) {}};
};

TEST_F(V1ConversionTest, StateEqualsAReplayOfTheOldEvents) {
  send_old_message(kGateway, v1::AcquireRequest{.account_id = kAccount});
  send_old_request(1, make_event(EventType::kInstrumentChanged, kNoAccount, kInstrument));
  send_old_request(2, make_event(EventType::kCredentialChanged, kNoAccount, Credential{kUsername}));
  send_old_request(
      3, make_event(EventType::kAccountBound, kNoAccount, AccountBinding{kUsername, 0, kAccount}));
  send_old_request(4, make_event(EventType::kSymbolRestricted, kAccount, SymbolRestriction{}));
  send_old_request(5, make_event(EventType::kWithdrawal, kAccount, Transfer{.amount = Money{1}}));
  send_old_request(6, {.account_id = kAccount, .type = EventType::kAccountKilled});
  send_old_message(
      make_engine_node(EngineId{2}),
      v1::Trade{.quantity = 2, .price = Price{5}, .maker = {kAccount}, .taker = {kAccount}});
  send_old_request(7, make_event(EventType::kAccountCreated, AccountId{8}, Transfer{}), true);
  convert_state();

  AccountLedger expected_ledger = make_ledger(harness_.genesis.accounts[0], 0);
  for (const StreamEvent& event : events_) {
    ASSERT_TRUE(event.account_id == kNoAccount || apply_event(expected_ledger, event));
  }
  const ExchangeState& state = sequencer_.get_state();
  EXPECT_EQ(expected_ledger.filled, Money{20});
  EXPECT_EQ(state.find_ledger(kAccount), expected_ledger);
  EXPECT_EQ(state.get_last_sequence(), events_.back().sequence);
  EXPECT_EQ(state.get_market().engine_count, 3);
  EXPECT_THAT(state.get_reference_data().find_login(kUsername)->account_ids,
              testing::ElementsAre(kAccount));
  const auto commands = harness_.take_messages<EngineCommand>(make_engine_node(EngineId{2}));
  ASSERT_EQ(commands.size(), 2U);
  EXPECT_EQ(commands[0].event.get_body<Instrument>(), kInstrument);
  EXPECT_EQ(commands[1].event.type, EventType::kMarketChanged);

  const AdminRequest reinstatement{
      .request_id = RequestId{8},
      .event = {.account_id = kAccount, .type = EventType::kAccountReinstated}};
  EXPECT_EQ(submit_batch({reinstatement}).status, RequestStatus::kUnavailable);
}

TEST_F(V1ConversionTest, OldRequestsKeepTheirOutcomeAndEvictedTransfersStayRefused) {
  const StreamEvent deposit =
      make_event(EventType::kDeposit, kAccount, Transfer{.amount = Money{1}});
  const AdminRequest evicted_deposit = send_old_request(0, deposit);
  AdminRequest kept_deposit;
  for (std::uint64_t request_id = 1; request_id <= v1::RequestLog::kCapacity; ++request_id) {
    kept_deposit = send_old_request(request_id, deposit);
  }
  const std::vector batch{
      send_old_request(500'000, make_event(EventType::kAccountCreated, AccountId{8}, Transfer{}),
                       true),
      send_old_request(500'000, make_event(EventType::kAccountCreated, AccountId{9}, Transfer{}))};
  convert_state();

  EXPECT_EQ(submit_batch({evicted_deposit}).status, RequestStatus::kRequestIdExpired);
  EXPECT_EQ(submit_batch({kept_deposit}).sequence, events_.back().sequence - 2);
  EXPECT_EQ(submit_batch(batch).sequence, events_.back().sequence);
  EXPECT_EQ(sequencer_.get_state().get_last_sequence(), events_.back().sequence);
}

}  // namespace
}  // namespace kestrel
