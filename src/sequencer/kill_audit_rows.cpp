#include "sequencer/kill_audit_rows.h"

#include <algorithm>

namespace kestrel {

bool KillAuditRows::add_part(NodeId peer, const AuditRowPart& part) {
  std::vector<char> text = std::move(partial_texts_[peer]);
  partial_texts_.erase(peer);
  if (part.offset != text.size() || part.size > part.text.size() ||
      text_bytes_ + part.offset + part.size > kMaxTextBytes) {
    return !part.is_last || texts_.contains(part.key);
  }
  text.insert(text.end(), part.text.begin(), part.text.begin() + part.size);
  if (!part.is_last) {
    partial_texts_.emplace(peer, std::move(text));
  } else if (texts_.size() < kMaxRowCount && !texts_.contains(part.key)) {
    text_bytes_ += text.size();
    texts_.emplace(part.key, std::move(text));
  }
  return !part.is_last || texts_.contains(part.key);
}

void KillAuditRows::release_row(AuditRowKey key) {
  if (const auto entry = texts_.extract(key)) {
    text_bytes_ -= entry.mapped().size();
  }
}

std::vector<KillAuditRow> KillAuditRows::list_rows(AuditRowKey first, std::size_t limit) const {
  std::vector<KillAuditRow> rows;
  for (auto entry = texts_.lower_bound(first); entry != texts_.end() && rows.size() < limit;
       ++entry) {
    rows.push_back({entry->first, {entry->second.begin(), entry->second.end()}});
  }
  return rows;
}

void KillAuditRows::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, texts_, partial_texts_);
}

void KillAuditRows::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, texts_, partial_texts_);
  text_bytes_ = 0;
  for (const auto& [key, text] : texts_) {
    text_bytes_ += text.size();
  }
}

}  // namespace kestrel
