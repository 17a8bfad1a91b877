#include "core/checkpoint_section.h"

#include "core/ids.h"

namespace kestrel {

std::optional<Section> consume_section(Bytes& sections) {
  Bytes remainder = sections;
  const auto header = consume_value<SectionHeader>(remainder);
  if (!header || header->payload_size > remainder.size()) {
    return std::nullopt;
  }
  sections = remainder.subspan(header->payload_size);
  return Section{header->format, remainder.first(header->payload_size)};
}

std::optional<Section> consume_section(Bytes& sections, SectionTag tag) {
  Bytes remainder = sections;
  const std::optional<Section> section = consume_section(remainder);
  if (!section || section->format.tag != tag) {
    return std::nullopt;
  }
  sections = remainder;
  return section;
}

Result<> check_sections(Bytes sections) {
  while (const auto section = consume_section(sections)) {
    const auto [tag, version] = section->format;
    if (get_section_version(tag) == 0) {
      return make_error("the checkpoint has section {}, which needs a newer release", tag);
    }
    if (version > get_section_version(tag)) {
      return make_error("section {} of the checkpoint has version {}; this release reads up to {}",
                        tag, version, get_section_version(tag));
    }
  }
  if (!sections.empty()) {
    return make_error("the last {} bytes of the checkpoint are no whole section", sections.size());
  }
  return {};
}

}  // namespace kestrel
