#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "core/assert.h"
#include "core/result.h"

namespace kestrel {

/// A fixture with a directory that is deleted after the test.
class ScratchFilesTest : public testing::Test {
 protected:
  ~ScratchFilesTest() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path write_file(const std::string& name, const std::string& contents) const {
    std::ofstream{directory_ / name, std::ios::binary} << contents;
    return directory_ / name;
  }

  const std::filesystem::path directory_ = create_directory();

 private:
  static std::string create_directory() {
    std::string path = testing::TempDir() + "kestrel-XXXXXX";
    KESTREL_ASSERT(mkdtemp(path.data()) != nullptr, "errno {}", errno);
    return path;
  }
};

template <typename Value>
std::string get_error_text(const Result<Value>& result) {
  return result ? "" : result.error().message;
}

}  // namespace kestrel
