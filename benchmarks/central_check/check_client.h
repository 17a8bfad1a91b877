#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "core/reference_data.h"
#include "core/time.h"

namespace kestrel::central_check {

/// Returns all that a central service stores: each account's balance less its fills and
/// reservations, in genesis order. A last entry without funds stands for every other account id.
[[nodiscard]] inline std::vector<Money> make_initial_funds(const Genesis& genesis) {
  std::vector<Money> funds;
  funds.reserve(genesis.accounts.size() + 1);
  for (const GenesisAccount& account : genesis.accounts) {
    funds.push_back(account.balance - account.filled);
  }
  funds.emplace_back();
  return funds;
}

/// A reservation or a release. It is refused, without effect, if the funds would become negative.
struct Operation {
  Money increment;  // Negative for a reservation.
  AccountIndex account_index = 0;
  std::uint32_t padding = 0;
};

enum class Verdict : std::uint8_t { kApplied, kRefused };

/// A gateway's connection to a central service, which runs its operations once each, in order.
class CheckClient {
 public:
  virtual ~CheckClient() = default;

  /// `operations` holds every operation without a verdict, oldest first. Sends those that are not
  /// yet in flight, as far as the pipeline allows, and returns the count in flight. Never blocks.
  ///
  /// A batch that is not full waits for the previous reply. It grows meanwhile, so the request rate
  /// adapts to the service, whose cost is mostly per request.
  virtual std::size_t send_operations(std::span<const Operation> operations, MonotonicTime now) = 0;

  /// Appends the verdicts that have arrived, in operation order. Never blocks.
  virtual void receive_verdicts(std::vector<Verdict>& verdicts) = 0;
};

}  // namespace kestrel::central_check
