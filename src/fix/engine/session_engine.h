#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>

#include "fix/engine/message.h"

namespace kestrel {
namespace fix {

constexpr const char* kBeginString = "FIX.4.4";
constexpr const char* kAdapterCompId = "KESTREL";

struct SequenceNumbers {
  int next_outbound = 1;
  int next_inbound = 1;

  bool operator==(const SequenceNumbers& other) const {
    return next_outbound == other.next_outbound && next_inbound == other.next_inbound;
  }
};

/// The persistent state of one FIX session. No method throws.
class SessionStore {
 public:
  virtual ~SessionStore() = default;

  virtual SequenceNumbers& get_sequence_numbers() = 0;
  virtual void save_message(int sequence_number, const std::string& text) = 0;
  /// Returns the texts by sequence number. The range is inclusive.
  virtual std::map<int, std::string> load_messages(int first_number, int last_number) = 0;
  virtual void reset_session() = 0;
};

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  /// Receives each request once, in sequence. It is valid by the FIX 4.4 dictionary and has a
  /// supported type. Unless it is a mass cancel, it has Symbol.
  virtual void on_fix_request(const Message& request,
                              std::chrono::system_clock::time_point arrival_time) = 0;
  virtual void on_fix_output(const std::string& text) = 0;
  /// A message was ignored, or answered with a Reject or a BusinessMessageReject.
  virtual void on_fix_refusal(const std::string& cause) = 0;
  /// A stored message is corrupt or missing. Its resend is a News message that says so.
  virtual void on_fix_message_lost(int sequence_number) = 0;
  virtual void on_fix_disconnect(const std::string& cause) = 0;
};

/// Returns why `text` is not an acceptable Logon, or an empty string. It checks no credentials.
std::string find_logon_error(const std::string& text);

/// Returns a Logout that belongs to no session, and so uses none of its sequence numbers.
std::string format_logon_refusal(const std::string& target_comp_id, const std::string& reason);

/// QuickFIX's acceptor session without its sockets, threads and files: logon, heartbeats, sequence
/// numbers, resends and session-level rejects. A process may have one for each `client_comp_id`.
class SessionEngine {
 public:
  SessionEngine(const std::string& client_comp_id, SessionStore& store, SessionListener& listener);
  ~SessionEngine();

  /// Requires that no resend is in progress.
  void on_message(const InboundMessage& input);
  /// Call after on_message. Moves out a message that arrived ahead of a gap and is now next in
  /// sequence. The caller passes it to on_message again, before any other.
  bool pop_queued_message(InboundMessage& input);
  /// Runs the timers, which treat a lack of calls to on_message as the client's silence.
  void on_poll();

  // While the caller holds input back, it calls these instead of on_poll.

  /// Answers `input` if it is a TestRequest. The caller still passes it to on_message later.
  void on_held_message(InboundMessage& input);
  void send_due_heartbeat();

  /// A long resend proceeds in slices, and new output follows the last one.
  bool is_resending() const;
  void resend_next_slice();
  /// Also discards the output that was to follow it, and serves no later ResendRequest.
  /// Requires that the client gets no more output.
  void abandon_resend();
  /// Makes a resend replace the messages sent so far, from `first_number` on, with a GapFill.
  void discard_stored_messages(int first_number);

  /// Precedes the Logon. The client may lack the stored messages from `first_number` on.
  void expect_resend(int first_number);
  /// Returns the first MsgSeqNum that a client would lack after it has read all output so far, or 0
  /// if that is unknown.
  int get_first_unsent_number() const;

  /// Stores `message` for resending, and outputs it if the client is logged on.
  void send_message(const Message& message);
  /// Disconnects, after a Logout with `reason` unless the client may still be missing messages.
  void end_session(const std::string& reason);
  /// Like end_session, but the engine still processes input. The client must get no later output.
  void end_output(const std::string& reason);
  bool is_logged_on() const;
  /// Returns whether the Logon was ahead of sequence, and nothing has arrived in sequence since.
  /// The client may then refuse the adapter's sequence numbers too.
  bool has_logon_gap() const;
  std::chrono::seconds get_heartbeat_interval() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fix
}  // namespace kestrel
