#include "wire/ouch_order_hint.h"

#include <gtest/gtest.h>

namespace kestrel::ouch {
namespace {

constexpr OrderId kOrderId{0x01020304};

template <typename Message>
void expect_correct_hint(Message message) {
  for (const std::uint8_t account_index : {0, 1, 255}) {
    message.account_index = account_index;
    ByteBuffer packet;
    append_packet(packet, message);
    const OrderHint hint =
        read_order_hint(Bytes{packet}.subspan(soup::kHeaderSize), ReportMessage<Message>);
    EXPECT_EQ(hint.order_id, kOrderId);
    EXPECT_EQ(hint.account_index, account_index);
  }
}

TEST(OrderHintTest, NamesTheOrderOfEachFrequentMessage) {
  expect_correct_hint(EnterOrder{.order_id = kOrderId});
  expect_correct_hint(CancelOrder{.order_id = kOrderId});
  expect_correct_hint(ReplaceOrder{.original_order_id = kOrderId});
  expect_correct_hint(Accepted{.order_id = kOrderId});
  expect_correct_hint(Replaced{.original_order_id = kOrderId});
  expect_correct_hint(Canceled{.order_id = kOrderId});
  expect_correct_hint(Executed{.order_id = kOrderId});
}

TEST(OrderHintTest, NamesTheAccountOfAMessageWithFurtherOptions) {
  expect_correct_hint(EnterOrder{.order_id = kOrderId, .requests_commit_time = true});
  expect_correct_hint(Accepted{.order_id = kOrderId, .commit_time = 1});
  expect_correct_hint(Executed{.order_id = kOrderId, .is_restated = true});
}

TEST(OrderHintTest, IsEmptyForATruncatedMessage) {
  EXPECT_EQ(read_order_hint(ByteBuffer(4, std::byte{1}), false).order_id, OrderId{});
  EXPECT_EQ(read_order_hint(ByteBuffer(12, std::byte{1}), true).order_id, OrderId{});
}

}  // namespace
}  // namespace kestrel::ouch
