#include <gmock/gmock.h>

#include <cstdlib>

#include "base/config/files.h"
#include "cli/config/role_config.h"
#include "cli/config/secrets.h"
#include "runtime/real/real_runtime.h"
#include "support/temporary_directory.h"

namespace tierq::config {
namespace {

using testing::HasSubstr;

class CertificateFileTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    RealRuntime runtime;
    ASSERT_TRUE(create_secret_file(runtime, get_path("secret")).ok());
    const std::string command = "openssl req -x509 -newkey ed25519 -noenc -subj /CN=test 2>/dev/null -keyout '" +
                                get_path("key.pem").string() + "' -out '" + get_path("certificate.pem").string() + "'";
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }

  std::filesystem::path get_path(const char* name) { return directory.get_path() / name; }

  std::string load_gateway() {
    const std::string text = "controllers = ['a:1']\nsecret_file = 'secret'\n[" + GetParam() +
                             "]\ntls_certificate_file = 'certificate.pem'\ntls_key_file = 'key.pem'\n";
    EXPECT_TRUE(write_private_file(get_path("gateway.toml"), text).ok());
    return std::string(get_message(load_gateway_file(get_path("gateway.toml")).status()));
  }

  TemporaryDirectory directory;
};

TEST_P(CertificateFileTest, KeyThatOthersCanReadIsRefused) {
  EXPECT_EQ(load_gateway(), "");
  std::filesystem::permissions(get_path("key.pem"), std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT(load_gateway(), HasSubstr("chmod 600"));
}

TEST_P(CertificateFileTest, MissingCertificateIsRefused) {
  std::filesystem::remove(get_path("certificate.pem"));
  EXPECT_THAT(load_gateway(), HasSubstr("certificate.pem"));
}

INSTANTIATE_TEST_SUITE_P(Section, CertificateFileTest, testing::Values("s3", "monitoring"));

}  // namespace
}  // namespace tierq::config
