#include "core/checkpoint_section.h"
#include "engine/engine_node.h"
#include "storage/crc32c.h"

namespace kestrel {
namespace {

constexpr RuleVersion kTrialRuleVersion{to_underlying(kCurrentRuleVersion) + 1};
constexpr SectionTag kTrialSection = SectionTag::kStream;  // Engines have no other use for it.

/// Under the trial rule, an engine's state includes a hash of its input. Replicas that change rules
/// at different entries thus have different digests, and a checkpoint of the current release's
/// engine has a section that it cannot load.
class TrialEngine final : public Engine {
 public:
  TrialEngine(const NodeContext& context, ChannelTable& channels)
      : Engine{context, channels},
        command_count_{context.metrics.add_counter("trial_rule_commands_total",
                                                   "Commands applied under the trial rule")} {}

  void set_rule_version(RuleVersion version) override {
    is_active_ = version >= kTrialRuleVersion;
    Engine::set_rule_version(version);
  }

  void on_messages(NodeId peer, Bytes messages, EntryTime time) override {
    if (is_active_) {
      input_hash_ = compute_crc32c(messages, input_hash_);
      command_count_.add();
    }
    Engine::on_messages(peer, messages, time);
  }

  void save_state(CheckpointWriter& checkpoint) const override {
    Engine::save_state(checkpoint);
    if (is_active_) {
      save_section(checkpoint, kTrialSection, input_hash_);
    }
  }

  void load_state(Bytes& checkpoint) override {
    Engine::load_state(checkpoint);
    if (!try_load_section(checkpoint, kTrialSection, input_hash_)) {
      input_hash_ = 0;
    }
  }

 private:
  Metric& command_count_;
  std::uint32_t input_hash_ = 0;
  bool is_active_ = false;
};

}  // namespace

RuleVersion get_newest_rule_version() { return kTrialRuleVersion; }

std::unique_ptr<Engine> make_engine(const NodeContext& context, ChannelTable& channels) {
  return std::make_unique<TrialEngine>(context, channels);
}

}  // namespace kestrel
