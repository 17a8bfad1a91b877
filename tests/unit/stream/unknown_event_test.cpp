#include <gtest/gtest.h>

#include "stream/account_ledger.h"
#include "stream/reference_data.h"

namespace kestrel {
namespace {

TEST(UnknownEventDeathTest, SubscriberStopsInsteadOfSkippingIt) {
  AccountLedger ledger;
  EXPECT_DEATH(std::ignore = apply_event(ledger, {.sequence = Sequence{5}, .type = EventType{63}}),
               "stream event 5 has type 63.*upgrade this node");
  ReferenceData reference_data{Genesis{}};
  EXPECT_DEATH(reference_data.apply_event({.sequence = Sequence{6}, .type = EventType{200}}),
               "stream event 6 has type 200.*upgrade this node");
}

}  // namespace
}  // namespace kestrel
