#include "wire/message_routes.h"

#include <fmt/core.h>

namespace kestrel {
namespace {

template <typename... Lists>
constexpr MessageSizes kSizesOf = [] {
  MessageSizes sizes{};
  ((sizes = Lists::add_sizes(sizes)), ...);
  return sizes;
}();

}  // namespace

constinit const MessageSizes kMessageSizes =
    kSizesOf<GatewayToEngine, SequencerToEngine, EngineToSequencer, GatewayToSequencer,
             AdminToSequencer, EngineToGateway, SequencerToGateway, SequencerToAdmin>;

const MessageSizes& get_input_sizes(Role sender, Role receiver) {
  struct Route {
    Role sender;
    Role receiver;
    const MessageSizes& sizes;
  };
  static constexpr std::array kRoutes{
      Route{Role::kGateway, Role::kEngine, kSizesOf<GatewayToEngine>},
      Route{Role::kSequencer, Role::kEngine, kSizesOf<SequencerToEngine>},
      Route{Role::kEngine, Role::kSequencer, kSizesOf<EngineToSequencer>},
      Route{Role::kGateway, Role::kSequencer, kSizesOf<GatewayToSequencer>},
      Route{Role::kAdmin, Role::kSequencer, kSizesOf<AdminToSequencer>}};
  static constexpr MessageSizes kNoSizes{};
  for (const Route& route : kRoutes) {
    if (route.sender == sender && route.receiver == receiver) {
      return route.sizes;
    }
  }
  return kNoSizes;
}

std::string describe_unknown_message(Bytes messages) {
  const MessageType type = get_message_type(messages);
  if (messages.size() < get_message_size(type)) {
    return fmt::format("a message of type {} with only {} bytes", type, messages.size());
  }
  if (type == MessageType::kEngineCommand) {
    return fmt::format("a command with an event of type {}",
                       load_value<EngineCommand>(messages).event.type);
  }
  return fmt::format("a message of type {}", type);
}

}  // namespace kestrel
