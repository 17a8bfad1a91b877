#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "core/reference_data.h"
#include "core/time.h"

namespace kestrel::central_check {

/// What a central service stores for one account. The rest of the balance is reserved.
struct AccountFunds {
  Money available;
  Money filled;
};

/// Returns the accounts in genesis order, and a last one without funds for every other account id.
[[nodiscard]] inline std::vector<AccountFunds> make_initial_funds(const Genesis& genesis) {
  std::vector<AccountFunds> funds;
  funds.reserve(genesis.accounts.size() + 1);
  for (const GenesisAccount& account : genesis.accounts) {
    funds.push_back({account.balance - account.filled, account.filled});
  }
  funds.emplace_back();
  return funds;
}

enum class OperationType : std::uint8_t {
  kReserve,  // Subtracts from `available`. Refused, without effect, if the result is negative.
  kRelease,  // Adds to `available`.
  kFill,     // Adds to `filled`.
};

struct Operation {
  Money amount;
  AccountIndex account_index = 0;
  OperationType type{};
  std::array<std::uint8_t, 3> padding{};
};

enum class Verdict : std::uint8_t { kApplied, kRefused };

/// A gateway's connection to a central service, which runs its operations once each, in order.
class CheckClient {
 public:
  virtual ~CheckClient() = default;

  /// `operations` holds every operation without a verdict, oldest first. Sends those that are not
  /// yet in flight, as far as the pipeline allows, and returns the count in flight. Never blocks.
  virtual std::size_t send_operations(std::span<const Operation> operations, MonotonicTime now) = 0;

  /// Appends the verdicts that have arrived, in operation order. Never blocks.
  virtual void receive_verdicts(std::vector<Verdict>& verdicts) = 0;
};

}  // namespace kestrel::central_check
