#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "client/client_transport.h"
#include "wire/numbered_login.h"
#include "wire/ouch.h"

namespace kestrel {

/// Decodes and records what a ClientSession writes on its current connection.
struct ScriptedTransport : ClientTransport {
  void connect(std::size_t index) override {
    EXPECT_FALSE(gateway_index.has_value()) << "the previous connection is still open";
    gateway_index = index;
    reader.reset();
    requests.clear();
    packet_types.clear();
    debug_texts.clear();
  }

  std::size_t write(Bytes bytes) override {
    EXPECT_TRUE(gateway_index.has_value()) << "write without a connection";
    bytes = bytes.first(std::min(bytes.size(), max_write_size));
    EXPECT_TRUE(reader.read_packets(bytes, [&](const soup::Packet& packet) {
      packet_types.push_back(packet.type);
      if (packet.type == soup::PacketType::kLoginRequest) {
        login = soup::decode_login_request(packet.payload).value();
      } else if (packet.type == soup::PacketType::kDebug) {
        debug_texts.emplace_back(reinterpret_cast<const char*>(packet.payload.data()),
                                 packet.payload.size());
      } else if (packet.type == soup::PacketType::kUnsequencedData) {
        requests.push_back(ouch::decode_request(packet.payload).value());
      }
      return true;
    }));
    return bytes.size();
  }

  std::size_t get_queued_size() override { return queued_size; }

  void close() override {
    gateway_index.reset();
    login.reset();
  }

  /// Returns std::nullopt if the current connection's login is a resume.
  [[nodiscard]] std::optional<soup::NumberedLogin> get_numbered_login() const {
    return soup::decode_numbered_login(login.value());
  }

  std::size_t max_write_size = SIZE_MAX;
  std::size_t queued_size = 0;
  std::optional<std::size_t> gateway_index;
  std::optional<soup::LoginRequest> login;
  std::vector<ouch::Request> requests;
  std::vector<soup::PacketType> packet_types;
  std::vector<std::string> debug_texts;
  soup::PacketReader reader;
};

}  // namespace kestrel
