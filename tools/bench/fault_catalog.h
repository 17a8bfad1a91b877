#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace kestrel::bench {

class FaultContext;

/// What a fault uses exclusively. Faults whose resources are disjoint may run at the same time: no
/// replica group then loses two members, and no node gets two sets of fault rules.
enum FaultResource : std::uint8_t {
  kGatewayResource = 1,
  kEngineResource = 2,
  kSequencerResource = 4,
  kAccountServiceResource = 8,
  kNetworkResource = 16,
  kAllResources = 31,
};

struct Fault {
  std::string_view name;
  unsigned resources = 0;  // A set of FaultResource.
  /// Injects the fault, confirms its effect, and removes its cause.
  void (*inject)(FaultContext&) = nullptr;
};

[[nodiscard]] std::span<const Fault> list_faults();
/// Omits the faults that take 10 s or more.
[[nodiscard]] std::span<const Fault> list_random_faults();

}  // namespace kestrel::bench
