#pragma once

#include <poll.h>

#include <memory>
#include <string>
#include <vector>

#include "client/feed_receiver.h"
#include "core/file_descriptor.h"
#include "core/result.h"

namespace kestrel {

/// One engine's row of `kestrel market feeds`. Addresses are "host:port".
struct FeedAddresses {
  /// Where live packets arrive. If it is empty, the client polls the replicas instead.
  std::string destination;
  /// A multicast destination is joined on the interface that has this address, or routes to it.
  std::string interface_address = "127.0.0.1";
  std::vector<std::string> request_addresses;
  std::vector<std::string> snapshot_addresses;
};

/// Returns a non-blocking socket that receives the packets to `feed.destination`, if that is set.
[[nodiscard]] Result<FileDescriptor> open_live_socket(const FeedAddresses& feed);

/// Keeps the books of some engines from their feeds. It has no thread: call `poll` often.
class MarketDataClient {
 public:
  /// `listener` may be null. Otherwise it outlives the client, and runs inside `poll`.
  [[nodiscard]] static Result<MarketDataClient> open(const std::vector<FeedAddresses>& feeds,
                                                     FeedListener* listener = nullptr,
                                                     FeedOptions options = {});
  MarketDataClient(MarketDataClient&&) noexcept;
  MarketDataClient& operator=(MarketDataClient&&) noexcept;
  ~MarketDataClient();

  /// Waits up to `timeout` for input, and applies one batch of it.
  void poll(Duration timeout);
  /// Polls until every feed is current. Fails after `timeout`.
  [[nodiscard]] Result<> wait_until_current(Duration timeout);

  /// Returns null unless the instrument's feed is current. The result is valid until the next poll.
  [[nodiscard]] const BookInstrument* find_instrument(std::string_view symbol) const;
  /// `feed_index` refers to the argument of `open`.
  [[nodiscard]] const FeedReceiver& get_receiver(std::size_t feed_index) const;

 private:
  class Feed;

  MarketDataClient();

  std::vector<std::unique_ptr<Feed>> feeds_;
  std::vector<pollfd> poll_entries_;
  ByteBuffer buffer_;
};

}  // namespace kestrel
