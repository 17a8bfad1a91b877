#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/result.h"
#include "fix/engine/message.h"

namespace kestrel::fix {

/// Splits a byte stream into FIX messages, in bounded memory whatever their size.
class MessageFramer {
 public:
  /// Appends each message that `input` completes. After a failure, the stream cannot be framed.
  [[nodiscard]] Result<> split_messages(std::string_view input,
                                        std::vector<InboundMessage>& messages);

  /// Returns whether the incomplete message is known to be too large.
  [[nodiscard]] bool has_oversized_message() const { return !oversized_prefix_.empty(); }
  [[nodiscard]] bool has_partial_message() const {
    return !buffer_.empty() || has_oversized_message();
  }

 private:
  /// Removes one message from `input`. Returns false if it needs more bytes.
  Result<bool> read_message(std::string_view& input, std::vector<InboundMessage>& messages);

  std::string buffer_;
  std::string oversized_prefix_;  // The start of a message whose body is being discarded.
  std::size_t discard_size_ = 0;  // The rest of that body, without its last delimiter.
};

}  // namespace kestrel::fix
