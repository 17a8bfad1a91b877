#pragma once

#include <boost/container/static_vector.hpp>
#include <variant>

#include "history/account_session.h"
#include "wire/ouch.h"

namespace kestrel::history {

/// Delays the frequent client messages so that the cache misses of their accounts and orders
/// overlap. It keeps all messages in order.
class MessageBatch {
 public:
  template <typename Message>
  void add_message(AccountSession& session, const Message& message) {
    if constexpr (std::is_constructible_v<OrderMessage, Message>) {
      __builtin_prefetch(&session);
      entries_.emplace_back(&session, message.order_id, message);
      if (entries_.size() == entries_.capacity()) {
        apply_messages();
      }
    } else {
      apply_messages();
      apply_message(session, message);
    }
  }

  void apply_messages() {
    for (const Entry& entry : entries_) {
      entry.session->get_account().prefetch_account();
    }
    for (const Entry& entry : entries_) {
      entry.session->get_account().prefetch_order(entry.order_id);
    }
    for (const Entry& entry : entries_) {
      std::visit([&](const auto& message) { apply_message(*entry.session, message); },
                 entry.message);
    }
    entries_.clear();
  }

 private:
  using OrderMessage =
      std::variant<ouch::EnterOrder, ouch::ReplaceOrder, ouch::CancelOrder, ouch::Accepted,
                   ouch::Replaced, ouch::Canceled, ouch::Executed, ouch::Rejected>;

  struct Entry {
    AccountSession* session;
    OrderId order_id;
    OrderMessage message;
  };

  template <typename Message>
  static void apply_message(AccountSession& session, const Message& message) {
    if constexpr (ouch::ReportMessage<Message>) {
      session.on_report(message);
    } else {
      session.on_request(message);
    }
  }

  boost::container::static_vector<Entry, 32> entries_;
};

}  // namespace kestrel::history
