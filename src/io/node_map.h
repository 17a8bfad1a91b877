#pragma once

#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>

#include "core/node_id.h"

namespace kestrel {

struct NodeIdHash {
  std::size_t operator()(NodeId node_id) const { return std::bit_cast<std::uint32_t>(node_id); }
};

template <typename Value>
using NodeMap = boost::unordered_flat_map<NodeId, Value, NodeIdHash>;

}  // namespace kestrel
