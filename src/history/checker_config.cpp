#include "history/checker_config.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace kestrel::history {

CheckerConfig make_checker_config(const Genesis& genesis, std::size_t engine_count) {
  boost::unordered_flat_set<AccountId> cancel_on_disconnect_ids;
  for (const Login& login : genesis.logins) {
    if (login.credential.cancel_on_disconnect) {
      cancel_on_disconnect_ids.insert(login.account_ids.begin(), login.account_ids.end());
    }
  }
  CheckerConfig config{.engine_count = engine_count,
                       .start_sequence = Sequence{get_generation_base(genesis.generation)}};
  for (const GenesisAccount& account : genesis.accounts) {
    const bool prevents_self_trades =
        account.limits.self_trade_prevention != SelfTradePrevention::kOff;
    config.accounts.push_back(
        {.id = account.id,
         .has_automatic_cancels =
             prevents_self_trades || cancel_on_disconnect_ids.contains(account.id),
         .balance = account.balance,
         .filled = account.filled});
  }
  return config;
}

}  // namespace kestrel::history
