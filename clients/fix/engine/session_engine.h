#pragma once

#include <memory>
#include <string>
#include <vector>

#include "fix/engine/message.h"

namespace kestrel {
namespace fix {

constexpr const char* kBeginString = "FIX.4.4";
constexpr const char* kAdapterCompId = "KESTREL";

struct SequenceNumbers {
  int next_outbound = 1;
  int next_inbound = 1;
};

/// The persistent state of one FIX session. No method throws.
class SessionStore {
 public:
  virtual ~SessionStore() = default;

  virtual SequenceNumbers& get_sequence_numbers() = 0;
  virtual void save_message(int sequence_number, const std::string& text) = 0;
  /// The range is inclusive.
  virtual std::vector<std::string> load_messages(int first_number, int last_number) = 0;
  virtual void reset_session() = 0;
};

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  /// Receives each request once, in sequence. It has a supported type and its identifying fields.
  virtual void on_fix_request(const Message& request) = 0;
  virtual void on_fix_output(const std::string& text) = 0;
  virtual void on_fix_disconnect() = 0;
};

/// Splits a byte stream into FIX messages.
class MessageFramer {
 public:
  MessageFramer();
  ~MessageFramer();

  /// Appends each message that `input` completes. Returns false if a BodyLength is malformed.
  bool split_messages(const std::string& input, std::vector<std::string>& messages);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Returns an empty message if `text` is malformed or has a wrong checksum.
Message parse_message(const std::string& text);

/// Returns whether `text` belongs to the session layer, as Logon and Heartbeat do.
bool is_session_message(const std::string& text);

/// Returns a Logout that belongs to no session, and so uses none of its sequence numbers.
std::string format_logon_refusal(const std::string& target_comp_id, const std::string& reason);

/// QuickFIX's acceptor session without its sockets, threads and files: logon, heartbeats, sequence
/// numbers, resends and session-level rejects. A process may have one for each `client_comp_id`.
class SessionEngine {
 public:
  SessionEngine(const std::string& client_comp_id, SessionStore& store, SessionListener& listener);
  ~SessionEngine();

  void on_message(const std::string& text);
  void on_poll();
  /// Stores `message` for resending, and outputs it if the client is logged on.
  void send_message(const Message& message);
  /// Also disconnects.
  void send_logout(const std::string& reason);
  bool is_logged_on() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fix
}  // namespace kestrel
