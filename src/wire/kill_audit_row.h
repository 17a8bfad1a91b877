#pragma once

#include <optional>
#include <string>

#include "wire/admin_messages.h"

namespace kestrel {

/// What the sequencer has joined from the AuditRowParts of one attempt.
struct KillAuditRow {
  AuditRowKey key;
  std::string text;                         // As the admin node sent it.
  std::optional<CompletedRequest> outcome;  // Once every engine has confirmed it.
};

}  // namespace kestrel
