#pragma once

#include <boost/container_hash/hash.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "wire/soup.h"

namespace kestrel::gateway {

/// Recently rejected pairs of username and password. A pair replaces the one with the same hash.
class FailedLogins {
 public:
  void add_request(const soup::LoginRequest& request) {
    entries_[get_index(request)].emplace(request.username, request.password);
  }
  [[nodiscard]] bool has_request(const soup::LoginRequest& request) const {
    return entries_[get_index(request)] == Entry{request.username, request.password};
  }

 private:
  using Entry = std::pair<Username, Password>;

  [[nodiscard]] std::size_t get_index(const soup::LoginRequest& request) const {
    return boost::hash<Entry>{}({request.username, request.password}) % entries_.size();
  }

  std::vector<std::optional<Entry>> entries_{16'381};
};

}  // namespace kestrel::gateway
