#include "cluster/profile.h"

#include <algorithm>
#include <array>

#include "config/reference_csv.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxAdminCount = 8;
constexpr std::size_t kMaxAccountServiceCount = 8;
constexpr std::array<Profile, 4> kProfiles{{
    // Name, gateways, engines, accounts, instruments, polling.
    {"small", 2, 2, 100, 8, false},
    {"pinned", 11, 3, 40'000, 600, true},
    {"fleet", 24, 8, 40'000, 600, true},
    {"scale", 100, 32, 400'000, 6'000, false},
}};

Result<> override_count(const char* option_name, std::optional<std::size_t> value,
                        std::size_t min_value, std::size_t max_value, std::size_t& count) {
  count = value.value_or(count);
  if (count < min_value || count > max_value) {
    return make_error("{} must be from {} to {}, not {}", option_name, min_value, max_value, count);
  }
  return {};
}

}  // namespace

Result<Profile> resolve_profile(const ClusterOptions& options) {
  const auto* position = std::ranges::find(kProfiles, options.profile, &Profile::name);
  if (position == kProfiles.end()) {
    return make_error("unknown profile \"{}\"; expected small, pinned, fleet or scale",
                      options.profile);
  }
  Profile profile = *position;
  if (options.has_ring_clients && profile.name == "pinned") {
    // Without TCP a gateway needs half the CPU time.
    profile.gateway_count = options.is_high_rate() || options.has_spare_engine_cpus() ? 8 : 9;
    profile.engine_count = options.has_spare_engine_cpus() ? 6 : 4;
  }
  KESTREL_RETURN_IF_ERROR(override_count("--gateways", options.gateway_count, 1, kMaxGatewayCount,
                                         profile.gateway_count));
  KESTREL_RETURN_IF_ERROR(
      override_count("--engines", options.engine_count, 1, kMaxEngineCount, profile.engine_count));
  KESTREL_RETURN_IF_ERROR(override_count("--account-services", options.account_service_count, 2,
                                         kMaxAccountServiceCount, profile.account_service_count));
  KESTREL_RETURN_IF_ERROR(
      override_count("--admins", options.admin_count, 1, kMaxAdminCount, profile.admin_count));
  KESTREL_RETURN_IF_ERROR(override_count("--account-count", options.account_count, 0,
                                         kMaxGenesisAccountCount, profile.account_count));
  KESTREL_RETURN_IF_ERROR(override_count("--instrument-count", options.instrument_count, 0,
                                         to_underlying(kNoInstrument), profile.instrument_count));
  return profile;
}

}  // namespace kestrel
