#include <csignal>

#include "engine/engine_node.h"

namespace kestrel {
namespace {

/// Stands in for a fault that a committed entry triggers in every replica and replay.
class CrashingEngine final : public Engine {
 public:
  CrashingEngine(const NodeContext& context, ChannelTable& channels)
      : Engine{context, channels}, crash_match_number_{get_engine_base(context) + kMatchCount} {}

  void resume_command() override {
    Engine::resume_command();
    if (get_last_match_number() >= crash_match_number_) {
      std::raise(SIGSEGV);
    }
  }

 private:
  /// A sweep crashes in the slice that reaches this many matches of the generation.
  static constexpr std::uint64_t kMatchCount = 500;

  MatchNumber crash_match_number_;
};

}  // namespace

std::unique_ptr<Engine> make_engine(const NodeContext& context, ChannelTable& channels) {
  return std::make_unique<CrashingEngine>(context, channels);
}

}  // namespace kestrel
