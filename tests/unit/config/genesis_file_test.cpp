#include "config/genesis_file.h"

#include <gmock/gmock.h>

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
      .accounts = {{AccountId{7}, Money{9}, Money{4}, {Money{2}, 3}, true, {InstrumentId{0}}},
                   {AccountId{8}, Money{1}}},
      .logins = {{{.username = *pad_text<Username>("B1"), .password_hash = {5}},
                  {AccountId{8}, AccountId{7}}}},
      .market = {6, MarketPhase::kClosed},
      .completed_requests = {{RequestId{11}, 12, Sequence{13}}},
      .expired_transfer_filter = {14, 15}};
};

TEST_F(GenesisFileTest, PreservesEveryField) {
  const Genesis loaded = load_genesis(path_).value();
  EXPECT_EQ(loaded.instruments, genesis_.instruments);
  EXPECT_EQ(loaded.generation, 3);
  EXPECT_THAT(loaded.market, testing::FieldsAre(6, MarketPhase::kClosed));
  EXPECT_EQ(loaded.expired_transfer_filter, (std::vector<std::uint64_t>{14, 15}));
  EXPECT_EQ(loaded.completed_requests.at(0).sequence, Sequence{13});
  EXPECT_THAT(loaded.accounts.at(0),
              testing::FieldsAre(AccountId{7}, Money{9}, Money{4}, genesis_.accounts[0].limits,
                                 true, testing::ElementsAre(InstrumentId{0})));
  EXPECT_EQ(loaded.logins.at(0).credential, genesis_.logins[0].credential);
  EXPECT_EQ(loaded.logins.at(0).account_ids, genesis_.logins[0].account_ids);
  EXPECT_EQ(compute_fingerprint(loaded, 2), compute_fingerprint(genesis_, 2));
}

TEST_F(GenesisFileTest, DetectsEveryChangedByteAndTruncation) {
  const std::string contents = read_whole_file(path_).value();
  for (std::size_t index = 0; index < contents.size(); ++index) {
    std::string changed_contents = contents;
    changed_contents[index] ^= 1;
    EXPECT_FALSE(load_genesis(write_file("changed.bin", changed_contents))) << index;
    EXPECT_FALSE(load_genesis(write_file("truncated.bin", contents.substr(0, index)))) << index;
  }
}

TEST_F(GenesisFileTest, FingerprintCoversEngineCountGenerationAndInstrumentMap) {
  const std::uint64_t fingerprint = compute_fingerprint(genesis_, 2);
  EXPECT_NE(compute_fingerprint(genesis_, 3), fingerprint);
  Genesis changed = genesis_;
  changed.generation = 4;
  EXPECT_NE(compute_fingerprint(changed, 2), fingerprint);
  changed = genesis_;
  changed.instruments[0].engine_id = EngineId{1};
  EXPECT_NE(compute_fingerprint(changed, 2), fingerprint);
}

}  // namespace
}  // namespace kestrel
