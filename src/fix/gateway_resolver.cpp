#include "fix/gateway_resolver.h"

#include <thread>

namespace kestrel::fix {

Result<GatewayResolver::Address> GatewayResolver::refresh_address() {
  if (pending_address_.valid() && pending_address_.wait_for(0s) == std::future_status::ready) {
    if (Result<Address> address = pending_address_.get(); address || !address_) {
      address_ = std::move(address);
    }
  }
  if (!pending_address_.valid()) {
    std::packaged_task task{lookup_};
    pending_address_ = task.get_future();
    std::thread{std::move(task)}.detach();  // The adapter's exit must not wait for it either.
  }
  return address_;
}

}  // namespace kestrel::fix
