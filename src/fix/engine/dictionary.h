#pragma once

#include <quickfix/Message.h>

#include <memory>

#include "fix/engine/message.h"

namespace kestrel {
namespace fix {

const std::shared_ptr<FIX::DataDictionary>& get_dictionary();

/// The content of a Reject.
struct SessionError {
  std::string text;  // Empty if there is no error.
  int reason = 0;    // SessionRejectReason (373).
  int tag = 0;       // 0 if no field can be named.
};

struct DecodedMessage {
  FIX::Message message;
  /// An error that QuickFIX would miss or mishandle. `message` may then end before its cause.
  SessionError error;
};

/// Throws FIX::InvalidMessage if `text` is garbled. See InboundMessage for `is_truncated`.
DecodedMessage decode_message(const std::string& text, bool is_truncated = false);

bool has_valid_checksum(const std::string& text);

Message convert_message(const FIX::Message& source);

}  // namespace fix
}  // namespace kestrel
