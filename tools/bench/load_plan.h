#pragma once

#include <memory>

#include "bench/bench_options.h"
#include "bench/request_source.h"
#include "config/credentials.h"
#include "config/deployment.h"

namespace kestrel::bench {

struct LoginPlan {
  ClientCredential credential;
  std::size_t gateway_index = 0;    // Of the first connection.
  bool has_stress_account = false;  // Then it is the first; see StressPlan.
};

struct ThreadPlan {
  std::vector<LoginPlan> logins;
  std::optional<int> cpu;  // A thread with a CPU of its own polls; the others sleep when idle.
  bool is_in_background = false;  // It keeps off the CPUs of the other load threads.
  std::unique_ptr<RequestSource> source;
};

/// The result is indexed by AccountSlot.
[[nodiscard]] std::vector<AccountId> list_account_ids(const ThreadPlan& thread);

/// Which thread sends what over which logins.
struct LoadPlan {
  std::vector<ThreadPlan> threads;
  std::size_t session_count = 0;
  std::size_t account_count = 0;
  std::optional<double> top_account_share;     // Of the built-in workload.
  std::optional<AccountId> killed_account_id;  // The risk desk kills it during the run.
  RunTime end_time{};                          // Faults may extend the built-in workload.
  double request_count = 0;                    // An estimate, without stress accounts.
  std::size_t deferred_bytes = 0;              // See choose_deferred_bytes.
  std::size_t lag_bytes = 0;                   // See choose_lag_bytes.
};

/// Selects this generator's logins and balances them over threads. Reads the whole trace, if any.
[[nodiscard]] Result<LoadPlan> plan_load(const BenchOptions& options, const Deployment& deployment,
                                         const Genesis& genesis);

}  // namespace kestrel::bench
