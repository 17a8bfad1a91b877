// A stock QuickFIX initiator under the control of a test.
// Usage: fix_initiator SETTINGS_FILE, whose one session also has Username and Password.
// Each input line, "35=D|11=a|...", is sent. Each received message is printed on one line.

#include <quickfix/FileStore.h>
#include <quickfix/Session.h>
#include <quickfix/SocketInitiator.h>

#include <iostream>

namespace {

class Application final : public FIX::NullApplication {
 public:
  explicit Application(const FIX::Dictionary& settings) : settings_{settings} {}

 private:
  void onLogon(const FIX::SessionID&) override { std::cout << "logon\n" << std::flush; }
  void onLogout(const FIX::SessionID&) override { std::cout << "logout\n" << std::flush; }

  void toAdmin(FIX::Message& message, const FIX::SessionID&) override {
    const std::string& type = message.getHeader().getField(FIX::FIELD::MsgType);
    if (type == FIX::MsgType_Logon) {
      message.setField(FIX::Username{settings_.getString("Username")});
      message.setField(FIX::Password{settings_.getString("Password")});
    } else if (message.isSetField(FIX::FIELD::Text)) {  // A Reject, or a Logout for an error.
      std::cout << "error ";
      print_message(message);
    }
  }
  void fromAdmin(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    print_message(message);
  }
  void fromApp(const FIX::Message& message, const FIX::SessionID&) noexcept override {
    print_message(message);
  }

  static void print_message(const FIX::Message& message) {
    std::cout << message.toString() << '\n' << std::flush;
  }

  const FIX::Dictionary& settings_;
};

FIX::Message parse_line(const std::string& line) {
  FIX::Message message;
  std::istringstream fields{line};
  for (std::string field; std::getline(fields, field, '|');) {
    const int tag = std::stoi(field);
    FIX::FieldMap& body = message;
    FIX::FieldMap& section = FIX::Message::isHeaderField(tag) ? message.getHeader() : body;
    section.setField(tag, field.substr(field.find('=') + 1));
  }
  return message;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: fix_initiator SETTINGS_FILE\n";
    return EXIT_FAILURE;
  }
  const FIX::SessionSettings settings{argv[1]};
  const FIX::SessionID session_id = *settings.getSessions().begin();
  Application application{settings.get(session_id)};
  FIX::FileStoreFactory store_factory{settings};
  FIX::SocketInitiator initiator{application, store_factory, settings};
  std::cin.tie(nullptr);
  initiator.start();
  for (std::string line; std::getline(std::cin, line);) {
    FIX::Message message = parse_line(line);
    FIX::Session::sendToTarget(message, session_id);
  }
  initiator.stop();
  return EXIT_SUCCESS;
}
