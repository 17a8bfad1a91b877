#include "wire/order_label.h"

#include <gtest/gtest.h>

namespace kestrel::soup {
namespace {

TEST(OrderLabelTest, TextMayHaveCommasAndTheFullLength) {
  const std::string longest_text(OrderLabel::kMaxSize, 'x');
  for (const LabelPacket label :
       {LabelPacket{false, 0, OrderId{1}, "a,1,b"}, LabelPacket{true, 0, OrderId{1}, "2,b", 7},
        LabelPacket{true, 255, OrderId{UINT32_MAX}, longest_text}}) {
    const std::string packet = encode_label(label);
    EXPECT_EQ(decode_label(packet), label) << packet;
  }
}

TEST(OrderLabelTest, MalformedPacketIsNoLabel) {
  const std::string long_packet = "order_label=0,1," + std::string(OrderLabel::kMaxSize + 1, 'x');
  for (const std::string_view packet : std::initializer_list<std::string_view>{
           "", "label=0,1,a", "order_label=0,1,", "order_label=0,1", "order_label=256,1,a",
           "order_label=0,4294967296,a", "cancel_label=0,-1,a", "reduce_label=0,1,a",
           "reduce_label=0,1,0,a", long_packet}) {
    EXPECT_EQ(decode_label(packet), std::nullopt) << packet;
  }
}

}  // namespace
}  // namespace kestrel::soup
