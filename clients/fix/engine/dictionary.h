#pragma once

#include <quickfix/Message.h>

#include <memory>

#include "fix/engine/message.h"

namespace kestrel {
namespace fix {

const std::shared_ptr<FIX::DataDictionary>& get_dictionary();

struct DecodedMessage {
  FIX::Message message;
  /// The first data field that does not directly follow its correct length, or 0. If there is one,
  /// `message` ends there and fails validation.
  int invalid_data_tag = 0;
};

/// Throws FIX::InvalidMessage if `text` is garbled.
DecodedMessage decode_message(const std::string& text);

Message convert_message(const FIX::Message& source);

}  // namespace fix
}  // namespace kestrel
