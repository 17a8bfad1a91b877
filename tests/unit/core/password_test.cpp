#include "core/password.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

namespace kestrel {
namespace {

constexpr SecretKey kKey{1};
constexpr Username kUsername = *pad_text<Username>("ALICE");
constexpr Password kPassword = *pad_text<Password>("SECRET");

TEST(PasswordTest, MatchesPythonHashlibBlake2b) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(hash_password(kKey, kUsername, kPassword), "")),
            "1a2c35380bb8320e5e386a9784f84b497dc4dd954ddc59162750f6fed265f340");
}

TEST(PasswordTest, IgnoresCase) {
  EXPECT_EQ(hash_password(kKey, *pad_text<Username>("alice"), *pad_text<Password>("Secret")),
            hash_password(kKey, kUsername, kPassword));
}

TEST(PasswordTest, VerifiesOnlyTheSamePasswordUsernameAndKey) {
  Credential credential{.username = kUsername,
                        .password_hash = hash_password(kKey, kUsername, kPassword)};
  EXPECT_TRUE(verify_password(kKey, credential, kPassword));
  EXPECT_FALSE(verify_password(kKey, credential, *pad_text<Password>("SECRET1")));
  EXPECT_FALSE(verify_password(SecretKey{2}, credential, kPassword));
  credential.username = *pad_text<Username>("BOB");
  EXPECT_FALSE(verify_password(kKey, credential, kPassword));
}

TEST(PasswordTest, GeneratesDistinctPasswordsThatStartWithALetter) {
  std::set<std::string> passwords;
  for (int index = 0; index < 100; ++index) {
    passwords.emplace(trim_text(generate_password()));
  }
  EXPECT_EQ(passwords.size(), 100U);
  EXPECT_THAT(passwords, testing::Each(testing::MatchesRegex("[A-Z][A-Z2-9]{9}")));
}

}  // namespace
}  // namespace kestrel
