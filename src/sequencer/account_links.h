#pragma once

#include <set>
#include <tuple>
#include <vector>

#include "stream/reference_data.h"

namespace kestrel {

/// Indexes the logins of several accounts by account. Only such a login links accounts.
class AccountLinks {
 public:
  explicit AccountLinks(const Genesis& genesis);

  /// Applies the kAccountBound `event` to `data` and to this index.
  void apply_binding(const StreamEvent& event, ReferenceData& data);

  /// Returns, in ascending order, the other accounts that a chain of logins links to `account_id`.
  /// It reads only those logins.
  [[nodiscard]] std::vector<AccountId> list_linked_accounts(AccountId account_id,
                                                            const ReferenceData& data) const;

 private:
  /// The last value is the UserRefIdx.
  using Binding = std::tuple<AccountId, Username, std::uint16_t>;

  std::set<Binding> bindings_;
};

}  // namespace kestrel
