#pragma once

#include <map>
#include <vector>

#include "wire/operator.h"

namespace kestrel {

/// The operators of the admin API, revoked ones included. A pointer is valid until set_operator.
class OperatorTable {
 public:
  /// Replaces the operator of the same name.
  void set_operator(const Operator& entry);

  // Each returns null if there is no such operator.
  [[nodiscard]] const Operator* find_operator(const OperatorName& name) const;
  // These also do so for a token that was revoked or replaced.
  [[nodiscard]] const Operator* find_active_operator(OperatorId id) const;
  [[nodiscard]] const Operator* find_active_operator(const TokenHash& token_hash) const;

  [[nodiscard]] const std::map<OperatorName, Operator>& get_operators() const { return operators_; }
  /// A revocation keeps the operator's id, so compaction never frees an id.
  [[nodiscard]] OperatorId get_next_id() const { return OperatorId{to_underlying(last_id_) + 1}; }
  void append_genesis_events(std::vector<GenesisEvent>& events) const;

 private:
  std::map<OperatorName, Operator> operators_;
  std::map<OperatorId, OperatorName> active_names_by_id_;
  std::map<TokenHash, OperatorName> active_names_by_token_;
  OperatorId last_id_{};
};

}  // namespace kestrel
