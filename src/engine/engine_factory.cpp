#include "engine/engine_node.h"

namespace kestrel {

std::unique_ptr<Engine> make_engine(const NodeContext& context, ChannelTable& channels) {
  return std::make_unique<Engine>(context, channels);
}

}  // namespace kestrel
