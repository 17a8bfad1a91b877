#pragma once

#include <boost/container/static_vector.hpp>

#include "core/node.h"
#include "engine/engine.h"
#include "wire/exposure_messages.h"

namespace kestrel {

/// Answers an admin node's kExposureRequest. Ignores a malformed one.
inline void answer_exposure_request(const Engine& engine, const Datagram& datagram,
                                    ExposureReply header, Transport& transport) {
  Bytes payload = datagram.payload;
  const auto request = consume_value<ExposureRequest>(payload);
  if (!request || payload.size() > kMaxExposureCount * sizeof(AccountId)) {
    return;
  }
  boost::container::static_vector<EngineExposure, kMaxExposureCount> exposures;
  while (const auto account_id = consume_value<AccountId>(payload)) {
    const auto totals = engine.get_account_totals(*account_id);
    exposures.push_back({*account_id, totals.open_order_count, totals.net_reserved,
                         totals.buy_counter, totals.sell_counter});
  }
  header.tag = request->tag;
  transport.send(datagram.source, MessageKind::kExposureReply, to_bytes(header),
                 std::as_bytes(std::span{exposures.data(), exposures.size()}));
}

}  // namespace kestrel
