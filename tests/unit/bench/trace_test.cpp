#include "bench/trace.h"

#include <gmock/gmock.h>

#include "support/scratch_files.h"

namespace kestrel::bench {
namespace {

class TraceTest : public ScratchFilesTest {
 protected:
  /// Account 1 is on thread 0, account 2 on thread 1, and account 3 on another generator.
  [[nodiscard]] Result<Trace> load_rows(const std::string& rows) const {
    const std::string header =
        "time_us,account_id,action,order_id,symbol,side,price,quantity,time_in_force,"
        "original_order_id\n";
    const std::vector<GenesisAccount> accounts{{AccountId{1}}, {AccountId{2}}, {AccountId{3}}};
    const std::vector<std::vector<AccountId>> account_ids{{AccountId{1}}, {AccountId{2}}};
    return load_trace(write_file("orders.csv", header + rows), accounts, account_ids);
  }
};

TEST_F(TraceTest, DividesRowsAmongThreadsAndStartsAtTheFirstRow) {
  const auto trace = load_rows("500,3,cancel,1\n510,2,new,1,ABC,buy,1.5,1,ioc,\n520,3,cancel,1\n");
  ASSERT_EQ(get_error_text(trace), "");
  EXPECT_EQ(trace->sources[0]->get_next_time(), kNever);
  EXPECT_EQ(trace->sources[1]->get_next_time(), 10us);
  EXPECT_EQ(trace->end_time, 21us);
}

TEST_F(TraceTest, ErrorNamesTheColumn) {
  const std::vector<std::pair<std::string, std::string>> test_cases{
      {"", "no data row"},
      {"5,1,cancel,1\n4,1,cancel,1\n", "time_us"},
      {"0,1,cancel,1\n900000000000,1,cancel,1\n", "time_us"},
      {"0,4,cancel,1\n", "account_id"},
      {"0,1,amend,1\n", "action"},
      {"0,1,new,2,ABC,buy,1,1,day,\n0,1,new,2,ABC,buy,1,1,day,\n", "order_id"},
      {"0,1,new,1,ABCDEFGHI,buy,1,1,day,\n", "symbol"},
      {"0,1,new,1,ABC,buy,1.00001,1,day,\n", "price"},
      {"0,1,new,1,ABC,buy,1,1,gtc,\n", "time_in_force"},
      {"0,1,replace,1,ABC,buy,1,1,day,\n", "original_order_id"},
  };
  for (const auto& [rows, expected_text] : test_cases) {
    EXPECT_THAT(get_error_text(load_rows(rows)), testing::HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace kestrel::bench
