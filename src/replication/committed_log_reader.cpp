#include "replication/committed_log_reader.h"

namespace kestrel {

Result<CommittedLogReader> CommittedLogReader::open(DiskReader& disk) {
  auto journal = JournalReader::open(disk, kLogJournalName);
  KESTREL_RETURN_IF_ERROR(journal);
  return CommittedLogReader{std::move(*journal)};
}

Result<std::optional<LogEntry>> CommittedLogReader::read_next_entry() {
  if (next_index_ > commit_index_) {
    KESTREL_RETURN_IF_ERROR(refresh_commit_index());
  }
  if (next_index_ < journal_->get_first_index()) {
    return make_error("log entry {} was trimmed: the journal starts at index {}", next_index_,
                      journal_->get_first_index());
  }
  if (next_index_ > commit_index_) {
    return std::nullopt;
  }
  const auto entry = journal_->read(next_index_).and_then(decode_entry);
  if (!entry) {
    commit_index_ = 0;  // The files may have been replaced, so the next call refreshes.
    return tl::unexpected{entry.error()};
  }
  ++next_index_;
  return *entry;
}

Result<> CommittedLogReader::refresh_commit_index() {
  KESTREL_RETURN_IF_ERROR(journal_->refresh());
  // The read fails if the journal is empty or the replica has just truncated its last entry.
  const auto last_entry = journal_->read(journal_->get_last_index()).and_then(decode_entry);
  commit_index_ = last_entry ? last_entry->header.commit_index : 0;
  return {};
}

}  // namespace kestrel
