#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "core/file_descriptor.h"

namespace kestrel {

/// A bound loopback port. A TCP port refuses connections until listen is called on it.
struct LoopbackPort {
  explicit LoopbackPort(int socket_type = SOCK_STREAM)
      : descriptor{socket(AF_INET, socket_type, 0)} {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    EXPECT_EQ(bind(descriptor.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    EXPECT_EQ(getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
    text = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
  }

  FileDescriptor descriptor;
  std::string text;
};

}  // namespace kestrel
