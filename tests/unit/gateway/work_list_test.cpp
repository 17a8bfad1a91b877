#include "gateway/work_list.h"

#include <gtest/gtest.h>

#include <array>

namespace kestrel::gateway {
namespace {

struct Tag;
struct Element : ListHook<Tag> {};

TEST(WorkListTest, LimitedDrainsVisitElementsInRotation) {
  WorkList<Element, Tag> list;
  std::array<Element, 3> elements;
  for (Element& element : elements) {
    list.add(element);
  }
  std::vector<std::ptrdiff_t> indexes;
  const auto visit_element = [&](Element& element) {
    indexes.push_back(&element - elements.data());
    list.add(element);
  };
  list.drain(visit_element, 2);
  list.drain(visit_element, 2);
  list.drain(visit_element);
  EXPECT_EQ(indexes, (std::vector<std::ptrdiff_t>{0, 1, 2, 0, 1, 2, 0}));
}

}  // namespace
}  // namespace kestrel::gateway
