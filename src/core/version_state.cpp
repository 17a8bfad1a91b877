#include "core/version_state.h"

#include "core/ids.h"
#include "core/node_context.h"

namespace kestrel {
namespace {

void raise_to(std::atomic<RuleVersion>& variable, RuleVersion version) {
  RuleVersion previous = variable.load();
  while (previous < version && !variable.compare_exchange_weak(previous, version)) {
  }
}

}  // namespace

std::shared_ptr<VersionState> make_version_state(const Genesis& genesis) {
  auto versions = std::make_shared<VersionState>();
  KESTREL_ASSERT(versions->observe_version(genesis.rule_version),
                 "the genesis has the unknown rule version {}", genesis.rule_version);
  return versions;
}

bool VersionState::raise_version(RuleVersion version) {
  raise_to(version <= newest_ ? active_ : required_, version);
  return version <= newest_;
}

Result<> VersionState::check_release() const {
  if (is_too_old()) {
    return make_error(
        "the cluster has activated rule version {}, but this release supports only up to {}; "
        "start this node with the release that the other nodes run",
        required_.load(), newest_);
  }
  return {};
}

void answer_version_request(const Datagram& request, const VersionState& versions,
                            Transport& transport) {
  Bytes payload = request.payload;
  if (auto poll = consume_value<VersionPoll>(payload)) {
    poll->permitted_version = versions.get_permitted_version();
    transport.send(request.source, kVersionReplyKind, to_bytes(*poll), {});
  }
}

}  // namespace kestrel
