#include "fix/gateway_resolver.h"

#include <gtest/gtest.h>

#include <atomic>
#include <memory>
#include <thread>

namespace kestrel::fix {
namespace {

using Address = GatewayResolver::Address;

Result<Address> make_address(in_port_t port) { return Address{.native = {.sin_port = port}}; }

TEST(GatewayResolverTest, ReturnsTheKnownAddressWhileALookupBlocks) {
  std::promise<Result<Address>> answer;
  GatewayResolver resolver{[future = answer.get_future().share()] { return future.get(); },
                           make_address(1)};
  EXPECT_EQ(resolver.refresh_address()->native.sin_port, 1);
  EXPECT_EQ(resolver.refresh_address()->native.sin_port, 1);
  answer.set_value(make_address(2));
  while (resolver.refresh_address()->native.sin_port != 2) {
    std::this_thread::yield();
  }
}

TEST(GatewayResolverTest, KeepsTheFirstAddressFoundThroughFailedLookups) {
  const auto lookup_count = std::make_shared<std::atomic<int>>(0);
  GatewayResolver resolver{
      [=] { return ++*lookup_count == 1 ? make_address(1) : make_error("no answer"); },
      make_error("unknown name")};
  EXPECT_EQ(resolver.refresh_address().error().message, "unknown name");
  while (*lookup_count < 3) {
    std::ignore = resolver.refresh_address();
  }
  EXPECT_EQ(resolver.refresh_address().value().native.sin_port, 1);
}

}  // namespace
}  // namespace kestrel::fix
