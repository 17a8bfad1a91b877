#include "config/reference_csv.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/decimal.h"
#include "support/scratch_files.h"

namespace kestrel {
namespace {

using testing::HasSubstr;
using TextPair = std::pair<std::string, std::string>;

class ReferenceCsvTest : public ScratchFilesTest {
 protected:
  /// Returns "id=balance " for each account, or the error message.
  std::string describe_accounts(const std::string& contents) const {
    const auto accounts = load_accounts(write_file("accounts.csv", contents));
    std::string description = get_error_text(accounts);
    for (const auto& account : accounts.value_or(std::vector<GenesisAccount>{})) {
      description += fmt::format("{}={} ", account.id, format_money(account.balance));
    }
    return description;
  }

  Result<std::vector<InstrumentListing>> load_instrument_rows(const std::string& rows) const {
    const std::string header = "symbol,tick_size,reference_price,lower_band,upper_band,engine\n";
    return load_instruments(write_file("instruments.csv", header + rows), 2);
  }
};

TEST_F(ReferenceCsvTest, ReadsFilesAsSpreadsheetsSaveThem) {
  for (const char* contents : {
           "account_id,balance\n7,1234.5\n9,0\n",
           "\uFEFFaccount_id,balance\r\n7,1234.5\r\n9,0",
           "account_id,balance\r7,1234.5\r9,0\r",
           "Balance;Account ID\n1.234,50;7\n0;9\n",
           "account_id\tname\tbalance\n7\t\t1 234,5\n9\tB\t0\n",
           "\"Accounts, May\",\n,\n\naccount_id,balance\n\n7.0,\"$1,234.50\"\n,\n 9 ,\" 0 \",,\n",
           "\"account_id\";\"note\";\"balance\"\n\"7\";\"a\nb\";\"1234.5\"\n9;;0\n",
       }) {
    EXPECT_EQ(describe_accounts(contents), "7=1234.5000 9=0.0000 ") << contents;
  }
}

TEST_F(ReferenceCsvTest, RefusesOnlyNumbersWithTwoReadings) {
  const TextPair test_cases[] = {
      {"account_id,balance\n1,1.234", "1=1.2340"},
      {"account_id;balance\n1;0.234", "1=0.2340"},
      {"account_id;balance\n1;1234,567", "1=1234.5670"},
      {"account_id;balance\n1;1.234.567", "1=1234567.0000"},
      {"account_id;balance\n1;1.234", "is ambiguous"},
      {"account_id;balance\n1.000;5", "is ambiguous"},
      {"account_id,balance\n1,\"1,234\"", "is ambiguous"},
      {"account_id,balance\n1,1.250.000\n2,250.000", "row 3, column balance: \"250.000\" is ambig"},
      {"account_id,balance\n1,250.000\n2,\"1.234,50\"", "row 2, column balance: \"250.000\" is"},
      {"account_id,balance\n1,250.000\n2,\"1,234.50\"", "1=250.0000 2=1234.5000"},
      {"account_id,balance\n1,250.000 \u20ac", "is ambiguous"},
      {"account_id,balance,max_order_quantity\n1,5,5.000", "is ambiguous"},
  };
  for (const auto& [contents, expected_text] : test_cases) {
    EXPECT_THAT(describe_accounts(contents), HasSubstr(expected_text)) << contents;
  }
}

TEST_F(ReferenceCsvTest, ErrorsNameFileRowAndColumn) {
  const TextPair test_cases[] = {
      {"\r\n\r\n1,x", "accounts.csv: row 3, column balance: \"x\" is not a decimal number"},
      {"\n1,-5", "row 2, column balance: \"-5\" is negative"},
      {"\n1", "row 2, column balance: the cell is empty"},
      {"\n1,1E+06", "has an exponent"},
      {"\n1,\"12,34,5\"", "not a decimal number"},
      {"\n1,0.12345", "more than 4 decimal places"},
      {"\n1,5\n1,6", "row 3, column account_id: \"1\" is also in row 2"},
      {"\n4294967295,5", "not an integer from 0 to 4294967294"},
      {"\n1.5,5", "not an integer"},
      {"\n1,1,000", "row 2: found 3 cells but the header has 2"},
      {"\n1,\"5\n2,6\n", "row 2: a quotation mark is misplaced or not closed"},
      {",Balance\n1,5,6", "column \"Balance\" appears twice"},
      {",max_order_qty\n1,5,6", "unknown column \"max_order_qty\""},
      {"s\n1,5", "missing column balance"},
      {",Max Notional\n1,5,", "row 1: unknown column \"Max Notional\" looks like a limit"},
      {",STP\n1,5,off", "unknown column \"STP\" looks like a limit"},
      {",Order cap\n1,5,\n2,5,$10k", "row 3: unknown column \"Order cap\" holds the number $10k"},
      {",Order limit (USD)\n1,5,", "looks like a limit"},
      {",Order cap\n1,5,USD 5000", "holds the number USD 5000"},
      {",Notional cap\n1,5,1e+06", "holds the number 1e+06"},
      {",Throttle\n1,5,100/s", "holds the number 100/s"},
      {",Max order notional (%)\n1,5,10", "row 1: column \"Max order notional (%)\" has a unit"},
      {",max_order_quantity,note\n1,250,000,,", "row 2: found 5 cells but the header has 4"},
      {std::string(16'383, ',') + "\n1,5", "row 1: the limit is 16384 columns"},
      {"\n1,5" + std::string(100'000, ','), "row 2: the limit is 16384 columns"},
  };
  for (const auto& [suffix, expected_error] : test_cases) {
    EXPECT_THAT(describe_accounts("account_id,balance" + suffix), HasSubstr(expected_error));
  }
}

TEST_F(ReferenceCsvTest, RefusesOnlyRowsThatCanHoldAnUnquotedGroupedNumber) {
  const std::string header =
      "account_id,balance,max_order_notional,max_order_quantity,max_open_orders\n";
  const TextPair test_cases[] = {
      {header + "101,1,250.00", "row 2, column balance: \"1,250.00\" can be one number or two"},
      {header + "101,250,000", "column balance: \"250,000\" can be"},
      {header + "101,$2,500,000", "column balance: \"$2,500\" can be"},
      {header + "101,2,500 \u20ac,", "column balance: \"2,500 \u20ac\" can be"},
      {header + "101,90000,2,500", "column max_order_notional: \"2,500\" can be"},
      {header + "101,250,000,10,500", "column balance: \"250,000\" can be"},
      {header + "101,1,050.00,,", "column balance: \"1,050.00\" can be"},
      {"account_id,balance,#note\n101,250,000", "column balance: \"250,000\" can be"},
      {"balance,account_id,#firm,#note\n1,250,7", "column balance: \"1,250\" can be"},
      {header + "101,500", "101=500.0000"},
      {header + "101,500,100,,", "101=500.0000"},
      {header + "101,500.00,100", "101=500.0000"},
      {header + "101,5000,100", "101=5000.0000"},
      {header + "101,0,100", "101=0.0000"},
      {header + "101,500,50,1000", "101=500.0000"},
      {header + "101,\"1,250.00\",100", "101=1250.0000"},
      {"balance,account_id,max_open_orders\n500,007", "7=500.0000"},
      {"#row,account_id,balance,max_open_orders,#note\n1,101,500,5", "101=500.0000"},
      {"account_id;balance;max_open_orders;#note\n101;500;100", "101=500.0000"},
  };
  for (const auto& [contents, expected_text] : test_cases) {
    EXPECT_THAT(describe_accounts(contents), HasSubstr(expected_text)) << contents;
  }
  EXPECT_THAT(get_error_text(load_instrument_rows("A,0.01,150,100")),
              HasSubstr("column reference_price: \"150,100\" can be"));
  EXPECT_EQ(load_instrument_rows("A,1,100\nB,0.01,100,90,110\nC,1,150,135,165").value().size(), 3);
}

TEST_F(ReferenceCsvTest, RefusesGroupedNumbersThatFillAnOmittedCell) {
  const std::string short_header = "account_id,balance,max_order_notional\n";
  const std::string header = "account_id,balance,max_order_notional,max_order_quantity\n";
  const TextPair test_cases[] = {
      {short_header + "101,1,250.00", "row 2, column balance: \"1,250.00\" can be one number or"},
      {short_header + "100,5000,200\n101,1,250", "row 3, column balance: \"1,250\" can be"},
      {short_header + "\"101\",1,250", "column balance: \"1,250\" can be"},
      {short_header + "100,5,\"7\"\n101,1,250", "row 3, column balance: \"1,250\" can be"},
      {header + "101,1,250,500", "column balance: \"1,250\" can be"},
      {header + "101,1,250,5000", "column balance: \"1,250\" can be"},
      {header + "101,1,250.00,", "column balance: \"1,250.00\" can be"},
      {header + "101,50,2,500", "column max_order_notional: \"2,500\" can be"},
      {header + "101,90000,2,500.00", "column max_order_notional: \"2,500.00\" can be"},
      {"account_id,balance,#branch\n101,500,007", "column balance: \"500,007\" can be"},
      {"account_id,balance,#firm,#note\n101,1,250,Acme", "column balance: \"1,250\" can be"},
      {header + "101,n/a,300,100", "column balance: \"n/a\" is not a decimal number"},
      {short_header + "101,\"1\",250.00", "101=1.0000"},
      {short_header + "101,1,\"250.00\"", "101=1.0000"},
      {short_header + "101,1.00,250.00", "101=1.0000"},
      {header + "101,\"500\",100", "101=500.0000"},
      {header + "101,500,100,", "101=500.0000"},
      {header + "101,90000,500,100", "101=90000.0000"},
      {header + "101,\"$90,000.00\",500,100.0", "101=90000.0000"},
      {"account_id,balance,max_open_orders,self_trade_prevention\n101,500,100,off", "101=500.0000"},
  };
  for (const auto& [contents, expected_text] : test_cases) {
    EXPECT_THAT(describe_accounts(contents), HasSubstr(expected_text)) << contents;
  }
  const auto path = write_file(
      "instruments.csv", "symbol,tick_size,reference_price,#name,#note\nA,0.01,1,250.00,Acme");
  EXPECT_THAT(get_error_text(load_instruments(path, 2)),
              HasSubstr("column reference_price: \"1,250.00\" can be"));
}

TEST_F(ReferenceCsvTest, RefusesGroupedMoneyAfterAnUngroupedAmount) {
  const std::string header = "account_id,balance,max_order_notional,max_order_quantity\n";
  const TextPair test_cases[] = {
      {header + "101,90000,2,500", "row 2, column max_order_notional: \"2,500\" can be one number"},
      {header + "101,\"$90,000.00\",$12,500", "column max_order_notional: \"$12,500\" can be"},
      {"account_id,max_order_notional,balance,max_open_orders\n101,5000,1,250",
       "column balance: \"1,250\" can be"},
      {header + "101,90000,2.00,500", "101=90000.0000"},
      {header + "101,90000,\"2\",500", "101=90000.0000"},
      {header + "101,90000,0,500", "101=90000.0000"},
      {header + "101,90000,2500,", "101=90000.0000"},
      {"account_id,balance,max_open_orders,max_messages_per_second\n101,90000,5,100",
       "101=90000.0000"},
  };
  for (const auto& [contents, expected_text] : test_cases) {
    EXPECT_THAT(describe_accounts(contents), HasSubstr(expected_text)) << contents;
  }
}

/// Expected to fail: commands-4 in journal/bugs.
TEST_F(ReferenceCsvTest, KnownBugGroupedLimitAfterAnUngroupedAmountIsRefused) {
  for (const char* contents :
       {"account_id,balance,max_order_notional,max_order_quantity\n101,900000,125,500",
        "account_id,balance,max_order_quantity,max_open_orders\n101,900000,2,500"}) {
    EXPECT_NONFATAL_FAILURE(EXPECT_THAT(describe_accounts(contents), HasSubstr("one number")),
                            "101=900000.0000");
  }
}

TEST_F(ReferenceCsvTest, IgnoresOnlyColumnsThatCannotBeLimits) {
  EXPECT_EQ(
      describe_accounts(",account_id,balance,name,opened,#max phone\n0,1,5,3M Co,2024-01-02,55"),
      "1=5.0000 ");
}

TEST_F(ReferenceCsvTest, RefusesSettingsThatOnlyAnImportApplies) {
  for (const auto& [column, value] : std::vector<TextPair>{{"mode", "net"},
                                                           {"firm", "ACME"},
                                                           {"firm_limit", "5000"},
                                                           {"logins", "north"},
                                                           {"cancel_on_disconnect", "true"},
                                                           {"engines", "0"},
                                                           {"firm_state", "killed"}}) {
    EXPECT_THAT(describe_accounts(fmt::format("account_id,balance,{}\n1,5,{}", column, value)),
                HasSubstr(fmt::format("column {}: only `kestrel account import`", column)));
    EXPECT_EQ(describe_accounts(fmt::format("account_id,balance,{}\n1,5,", column)), "1=5.0000 ");
  }
}

TEST_F(ReferenceCsvTest, IgnoresACommentedColumnWithAKnownName) {
  const auto accounts = load_accounts(write_file("accounts.csv",
                                                 "# account_id,#balance,balance,#max_open_orders\n"
                                                 "1,2,3,4"));
  EXPECT_EQ(accounts.value().at(0).balance, Money{30'000});
  EXPECT_EQ(accounts->at(0).limits, AccountLimits{});
}

TEST_F(ReferenceCsvTest, RefusesDataAboveTheHeaderAndSkipsTitles) {
  EXPECT_THAT(describe_accounts("7,5\naccount_id,balance\n9,5"),
              HasSubstr("row 1, column account_id: the row precedes the header in row 2"));
  EXPECT_EQ(describe_accounts("2024\nExported,2024-01-02\n#7,5\naccount_id,balance\n9,5"),
            "9=5.0000 ");
}

TEST_F(ReferenceCsvTest, ReadsRowsAcrossChunkBoundaries) {
  std::string contents = "account_id,balance\r\n";
  std::string expected_description;
  for (int id = 0; id < 30'000; ++id) {
    contents += fmt::format("{0},\"{0}.25\"\r\n", id);
    expected_description += fmt::format("{0}={0}.2500 ", id);
  }
  EXPECT_EQ(describe_accounts(contents), expected_description);
  EXPECT_THAT(describe_accounts(contents + "x,1"), HasSubstr("row 30002,"));
}

TEST_F(ReferenceCsvTest, ReadsOptionalLimits) {
  const auto accounts = load_accounts(write_file(
      "accounts.csv",
      "account_id,balance,max_order_notional,max_order_quantity,max_open_orders,"
      "max_messages_per_second,self_trade_prevention\n1,5,2.5,3,4,5,Cancel Oldest\n2,5\n"));
  EXPECT_EQ(accounts.value().at(0).limits,
            (AccountLimits{Money{25'000}, 3, 4, 5, SelfTradePrevention::kCancelOldest}));
  EXPECT_EQ(accounts->at(1).limits, AccountLimits{});
}

TEST_F(ReferenceCsvTest, DefaultsToTenPercentBandsAndRoundRobinEngines) {
  const auto make_expected = [](const char* symbol, std::uint16_t id, std::uint8_t engine_id,
                                Price lower_band, Price upper_band) {
    return Instrument{*pad_text<Symbol>(symbol),
                      InstrumentId{id},
                      EngineId{engine_id},
                      false,
                      Price{100},
                      lower_band,
                      upper_band,
                      upper_band};
  };
  EXPECT_THAT(load_instrument_rows("A,0.01,100\nB,0.01,190000\nC,0.01,2,1,3,1\n").value(),
              testing::ElementsAre(make_expected("A", 0, 0, Price{900'000}, Price{1'100'000}),
                                   make_expected("B", 1, 1, Price{1'710'000'000}, kMaxPrice),
                                   make_expected("C", 2, 1, Price{10'000}, Price{30'000})));
}

TEST_F(ReferenceCsvTest, RejectsInvalidInstruments) {
  const TextPair test_cases[] = {
      {"ABCDEFGHI,0.01,1", "column symbol"},
      {"A,0.01,1\nA,0.01,1", "is also in row 2"},
      {"A,0,1", "column tick_size: the value must be above 0"},
      {"A,0.01,1\nTotal,0.01,1", "labels a summary row"},
      {"A,5,2", "no multiple of the tick size"},
      {"A,0.01,5,6,7", "outside the band 6.0000 to 7.0000"},
      {"A,0.01,5,,,2", "column engine: \"2\" is not an integer from 0 to 1"},
  };
  for (const auto& [rows, expected_error] : test_cases) {
    EXPECT_THAT(get_error_text(load_instrument_rows(rows)), HasSubstr(expected_error));
  }
}

}  // namespace
}  // namespace kestrel
