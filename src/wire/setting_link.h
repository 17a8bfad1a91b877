#pragma once

#include <cstring>

#include "wire/stream_event.h"

namespace kestrel {

/// Returns the kSettingLinked event that must directly precede `setting`, whose body is a `Body`.
template <typename Body>
[[nodiscard]] StreamEvent make_setting_link(const StreamEvent& setting) {
  SettingLink link{.type = setting.type};
  static_assert(sizeof(Body) <= sizeof(link.body));
  std::memcpy(link.body.data(), setting.body.data(), sizeof(Body));
  return make_event(EventType::kSettingLinked, setting.get_body<Body>().account_id, link);
}

/// Returns the event that a kSettingLinked stands for, and any other event unchanged.
[[nodiscard]] inline StreamEvent resolve_setting_link(const StreamEvent& event) {
  if (event.type != EventType::kSettingLinked) {
    return event;
  }
  const auto link = event.get_body<SettingLink>();
  StreamEvent setting = make_event(link.type, kNoAccount, link.body);
  setting.sequence = event.sequence + 1;
  return setting;
}

}  // namespace kestrel
