#pragma once

#include <list>
#include <optional>
#include <span>
#include <vector>

#include "core/reference_data.h"
#include "gateway/account_port.h"
#include "stream/client/barrier_client.h"
#include "wire/numbered_login.h"

namespace kestrel::gateway {

struct Connection;

/// A Login Request that has not been admitted, with the packets that have followed it.
struct PendingLogin {
  /// Above it, the connection is not read.
  static constexpr std::size_t kMaxEarlyPacketBytes = 4 << 10;

  /// Queues `packet` for the session, and records what it means for the login.
  void add_early_packet(const soup::Packet& packet);

  [[nodiscard]] bool is_full() const { return early_packets.size() > kMaxEarlyPacketBytes; }
  [[nodiscard]] bool is_conditional() const {
    return request.session_name == soup::kConditionalSessionName;
  }
  [[nodiscard]] bool is_resume() const {
    return request.session_name != soup::kBlankSessionName && !is_conditional() && !numbering;
  }
  [[nodiscard]] LoginTerms make_terms() const;
  /// Returns the accounts that this login must leave with their owners: those that its client has
  /// named, and those that were another client's before this generation, whether it knows or not.
  [[nodiscard]] AccountIndexSet select_excluded_accounts(std::span<const AccountId> account_ids,
                                                         const Genesis& genesis) const;

  soup::LoginRequest request;
  std::optional<soup::NumberedLogin> numbering;
  Connection* connection = nullptr;  // Null after a disconnect.
  std::uint32_t peer_address = 0;
  InputPosition input_position;  // That of the connection, when the request was read.
  ReadBarrier barrier;
  MonotonicTime read_time;
  std::optional<MonotonicTime> check_time;  // Set while the login is delayed.
  bool has_throttle_slot = false;           // See LoginThrottle::Entry::begin_wait.

  ByteBuffer early_packets;
  bool has_cancel = false;               // Among `early_packets`.
  bool has_order_id = false;             // Likewise: any request but a query.
  bool has_logout_after_cancel = false;  // Likewise.
  // Each is of the first such debug packet, and outlasts a discard of `early_packets`.
  std::optional<std::uint64_t> client_token;
  std::optional<AccountIndexSet> excluded_indexes;
  std::optional<Sequence> previous_login_sequence;
  /// The accounts of that login, from all its packets. At most kMaxAccountsPerLogin.
  std::vector<AccountId> previous_account_ids;
};

using LoginIterator = std::list<PendingLogin>::iterator;

}  // namespace kestrel::gateway
