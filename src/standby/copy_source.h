#pragma once

#include <optional>

#include "core/reference_data.h"
#include "replication/committed_log_reader.h"
#include "standby/messages.h"

namespace kestrel::standby {

/// Answers a standby from the files of a running sequencer replica. It takes no lock and delays no
/// trimming, so no standby can slow the replica down. It blocks, and is for one thread at a time.
class CopySource {
 public:
  /// Both arguments must outlive the source.
  CopySource(DiskReader& disk, const Genesis& genesis) : disk_{disk}, genesis_{genesis} {}

  /// Returns a ReplyHeader and its payload. After a failure, another replica may succeed.
  [[nodiscard]] Result<ByteBuffer> serve_request(const CopyRequest& request, SourceStatus status);

 private:
  Result<> append_entries(const CopyRequest& request, ByteBuffer& reply);
  Result<> append_checkpoint(const CopyRequest& request, ByteBuffer& reply);
  Result<> append_events(const CopyRequest& request, ReplyHeader& header, ByteBuffer& reply);

  DiskReader& disk_;
  const Genesis& genesis_;
  std::optional<CommittedLogReader> log_;  // Consecutive requests continue its scan.
};

}  // namespace kestrel::standby
