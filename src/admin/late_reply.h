#pragma once

#include <mutex>
#include <optional>

#include "admin/admin_node.h"

namespace kestrel::admin {

/// Passes the sequencer's reply from the event loop to the attempt that polls for it. For an
/// attempt that has timed out, the handler runs once both are set, on the thread that sets the
/// second.
class LateReply {
 public:
  void set_reply(const AdminReply& reply) {
    const std::lock_guard lock{mutex_};
    reply_ = reply;
    call_handler();
  }

  [[nodiscard]] std::optional<AdminReply> get_reply() {
    const std::lock_guard lock{mutex_};
    return reply_;
  }

  void set_handler(AdminNode::ReplyHandler handler) {
    const std::lock_guard lock{mutex_};
    handler_ = std::move(handler);
    call_handler();
  }

 private:
  void call_handler() const {
    if (reply_ && handler_) {
      handler_(*reply_);
    }
  }

  std::mutex mutex_;
  std::optional<AdminReply> reply_;
  AdminNode::ReplyHandler handler_;
};

}  // namespace kestrel::admin
