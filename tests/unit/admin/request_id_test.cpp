#include "admin/actions/request_id.h"

#include <gtest/gtest.h>

namespace kestrel::admin {
namespace {

TEST(RequestIdTest, OnlyTheGeneratedFormHasADate) {
  const std::string digits(32, 'a');
  EXPECT_EQ(make_request_key("auto-20240229-" + digits).date, Date{19'782});
  for (const std::string& request_id :
       {"auto-20230229-" + digits, "20240229-" + digits, "auto-20240229-a" + digits,
        std::string{"auto-20240229-wire"}}) {
    EXPECT_EQ(make_request_key(request_id).date, Date{}) << request_id;
  }
  const Date earliest_date = get_date(read_clocks().wall);
  const Date date = make_request_key(generate_request_id()).date;
  EXPECT_GE(date, earliest_date);
  EXPECT_LE(date, get_date(read_clocks().wall));
}

}  // namespace
}  // namespace kestrel::admin
