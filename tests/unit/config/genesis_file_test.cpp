#include "config/genesis_file.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "config/reference_csv.h"
#include "config/whole_file.h"
#include "support/scratch_files.h"

namespace kestrel {
namespace {

class GenesisFileTest : public ScratchFilesTest {
 protected:
  void SetUp() override { ASSERT_TRUE(write_genesis(path_, genesis_)); }

  const std::filesystem::path path_ = directory_ / "genesis.bin";
  const Genesis genesis_{
      .generation = 3,
      .instruments = {make_banded_instrument(*pad_text<Symbol>("ACME"), Price{1}, Price{500})},
      .accounts = {{AccountId{7},
                    Money{9},
                    Money{4},
                    {Money{2}, 3},
                    true,
                    {InstrumentId{0}},
                    Money{-4},
                    FirmId{1},
                    true,
                    false,
                    OrderId{23}},
                   {AccountId{8}, Money{1}}},
      .logins = {{{.username = *pad_text<Username>("B1"), .password_hash = {5}},
                  {AccountId{8}, AccountId{7}},
                  FirmId{1}}},
      .market = {6, MarketPhase::kClosed, CyclicHour{16}},
      .completed_requests = {{RequestId{11}, 12, Sequence{13}}},
      .expired_transfer_filter = {14, 15},
      .firms = {{}, {*pad_text<FirmName>("north"), Money{17}, FirmId{1}}},
      .engine_count = 3,
      .previous_last_sequences = {Sequence{18}},
      .day_start_sequence = Sequence{19},
      .first_counted_generation = 2,
      .execution_totals = {{AccountId{7}, 2, EngineId{1}, 0, 20, Sequence{21}, Epoch{22}}},
      .empty_ancestor_generations = {1}};
};

TEST_F(GenesisFileTest, PreservesEveryField) {
  const Genesis loaded = load_genesis(path_, 3).value();
  EXPECT_EQ(loaded.instruments, genesis_.instruments);
  EXPECT_EQ(loaded.generation, 3);
  EXPECT_THAT(loaded.market, testing::FieldsAre(6, MarketPhase::kClosed, CyclicHour{16}, 0, 0));
  EXPECT_EQ(loaded.firms, genesis_.firms);
  EXPECT_EQ(loaded.engine_count, 3);
  EXPECT_EQ(loaded.previous_last_sequences, genesis_.previous_last_sequences);
  EXPECT_EQ(loaded.day_start_sequence, Sequence{19});
  EXPECT_EQ(loaded.first_counted_generation, 2);
  EXPECT_THAT(loaded.empty_ancestor_generations, testing::ElementsAre(1));
  EXPECT_THAT(loaded.execution_totals.at(0),
              testing::FieldsAre(AccountId{7}, 2, EngineId{1}, 0, 20, Sequence{21}, Epoch{22}));
  EXPECT_EQ(loaded.logins.at(0).firm_id, FirmId{1});
  EXPECT_EQ(loaded.expired_transfer_filter, (std::vector<std::uint64_t>{14, 15}));
  EXPECT_EQ(loaded.completed_requests.at(0).sequence, Sequence{13});
  EXPECT_THAT(loaded.accounts.at(0),
              testing::FieldsAre(AccountId{7}, Money{9}, Money{4}, genesis_.accounts[0].limits,
                                 true, testing::ElementsAre(InstrumentId{0}), Money{-4}, FirmId{1},
                                 true, false, OrderId{23}));
  EXPECT_EQ(loaded.logins.at(0).credential, genesis_.logins[0].credential);
  EXPECT_EQ(loaded.logins.at(0).account_ids, genesis_.logins[0].account_ids);
  EXPECT_EQ(compute_fingerprint(loaded), compute_fingerprint(genesis_));
}

TEST_F(GenesisFileTest, PreservesReferenceEvents) {
  Genesis genesis = genesis_;
  genesis.reference_events = {{.type = 84, .body = {std::byte{1}}}, {.type = 86}};
  ASSERT_TRUE(write_genesis(path_, genesis));
  EXPECT_EQ(load_genesis(path_, 3).value().reference_events, genesis.reference_events);
}

TEST_F(GenesisFileTest, PreservesTheRuleVersionAndRefusesAnUnknownOne) {
  Genesis genesis = genesis_;
  for (const RuleVersion version : {RuleVersion::kRelease040, kCurrentRuleVersion}) {
    genesis.rule_version = version;
    ASSERT_TRUE(write_genesis(path_, genesis));
    EXPECT_EQ(load_genesis(path_, 3).value().rule_version, version);
  }
  genesis.rule_version = RuleVersion{99};
  ASSERT_TRUE(write_genesis(path_, genesis));
  EXPECT_THAT(load_genesis(path_, 3).error().message, testing::HasSubstr("has rule version 99"));
}

TEST_F(GenesisFileTest, AcceptsAddedEnginesAndRefusesRemovedOnes) {
  EXPECT_EQ(load_genesis(path_, 4).value().engine_count, 3);
  EXPECT_EQ(load_genesis(path_, 4).value().id, load_genesis(path_, 3).value().id);
  EXPECT_THAT(load_genesis(path_, 2).error().message,
              testing::HasSubstr("the config has 2 engines"));
}

/// Returns a file of version 3 with one request, one account and one login.
std::string make_version_3_file() {
  ByteBuffer body;
  append_value(body, std::array<std::uint32_t, 8>{1, 0, 1, 1, 6, 2, 1, 0});
  append_value(body, V1CompletedRequest{.request_id = RequestId{11}, .sequence = Sequence{13}});
  append_value(body, std::array{Money{9}, Money{4}});
  append_value(body, AccountLimits{Money{2}});
  append_value(body, std::array<std::uint32_t, 2>{7, 0});
  append_value(body, Credential{.username = *pad_text<Username>("B1")});
  append_value(body, std::array<std::uint32_t, 2>{1, 7});
  ByteBuffer fields;
  append_value(fields, std::array<std::uint64_t, 2>{3, XXH3_64bits(body.data(), body.size())});
  append_bytes(fields, body);
  return "KESTGEN\n" + std::string{reinterpret_cast<const char*>(fields.data()), fields.size()};
}

TEST_F(GenesisFileTest, UpgradeOfVersion3KeepsTheIdAndFixesTheEngineCount) {
  Deployment deployment{.cluster = {.engine_count = 5}};
  deployment.genesis_path = write_file("old.bin", make_version_3_file());
  const Genesis stored = load_genesis(deployment).value();
  EXPECT_THAT(
      stored.accounts.at(0),
      testing::FieldsAre(AccountId{7}, Money{9}, Money{4}, AccountLimits{Money{2}}, false,
                         testing::IsEmpty(), Money{}, kDefaultFirm, false, false, OrderId{}));
  EXPECT_THAT(stored.logins.at(0).account_ids, testing::ElementsAre(AccountId{7}));
  EXPECT_EQ(stored.completed_requests.at(0).sequence, Sequence{13});
  EXPECT_EQ(stored.market.day_number, 6U);
  EXPECT_NE(load_genesis(deployment.genesis_path, 6).value().id, stored.id);

  ASSERT_TRUE(upgrade_genesis(deployment));
  const Genesis upgraded = load_genesis(deployment.genesis_path, 6).value();
  EXPECT_EQ(upgraded.id, stored.id);
  EXPECT_EQ(upgraded.engine_count, 5);
  EXPECT_EQ(compute_fingerprint(upgraded), compute_fingerprint(stored));
}

TEST_F(GenesisFileTest, DetectsEveryChangedByteAndTruncation) {
  const std::string contents = read_whole_file(path_).value();
  for (std::size_t index = 0; index < contents.size(); ++index) {
    std::string changed_contents = contents;
    changed_contents[index] ^= 1;
    EXPECT_FALSE(load_genesis(write_file("changed.bin", changed_contents), 3)) << index;
    EXPECT_FALSE(load_genesis(write_file("truncated.bin", contents.substr(0, index)), 3)) << index;
  }
}

TEST_F(GenesisFileTest, FingerprintCoversEngineCountGenerationAndInstrumentMap) {
  const std::uint64_t fingerprint = compute_fingerprint(genesis_);
  Genesis larger = genesis_;
  ++larger.engine_count;
  EXPECT_NE(compute_fingerprint(larger), fingerprint);
  Genesis changed = genesis_;
  changed.generation = 4;
  EXPECT_NE(compute_fingerprint(changed), fingerprint);
  changed = genesis_;
  changed.instruments[0].engine_id = EngineId{1};
  EXPECT_NE(compute_fingerprint(changed), fingerprint);
}

}  // namespace
}  // namespace kestrel
