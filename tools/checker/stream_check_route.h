#pragma once

#include "checker/check_result.h"
#include "config/deployment.h"
#include "io/http_router.h"
#include "wire/stream_messages.h"

// The HTTP route through which a sequencer replica runs a StreamCheck on its own trade journal, so
// that no checker has to fetch the whole stream, and its client. The route needs the admin token.

namespace kestrel::history {

void add_stream_check_route(HttpRouter& router, const std::filesystem::path& data_directory);

/// Returns the findings of a replica that has all of `range`, which is committed and may split a
/// match at either end. If there is none, the result has a source error.
[[nodiscard]] CheckResult request_stream_check(const Deployment& deployment, SequenceRange range);

}  // namespace kestrel::history
