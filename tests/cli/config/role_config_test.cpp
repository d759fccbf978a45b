#include "cli/config/role_config.h"

#include <gmock/gmock.h>

#include "base/config/files.h"
#include "runtime/real/real_runtime.h"
#include "support/temporary_directory.h"

namespace tierq::config {
namespace {

using testing::HasSubstr;

constexpr const char* kSecret = "tierq_v1_0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef536540ab";
constexpr const char* kNodeText = "id = 3\ndata_directory = 'data'\nsecret_file = 'secret'\n";

class RoleConfigTest : public testing::Test {
 protected:
  RoleConfigTest() { write_file("secret", std::string(kSecret) + "\r\n"); }

  std::filesystem::path write_file(const std::string& name, const std::string& text) {
    std::filesystem::path path = directory.get_path() / name;
    EXPECT_TRUE(write_private_file(path, text).ok());
    return path;
  }

  Result<NodeFile> load_node(const std::string& extra_lines) {
    return load_node_file(write_file("node.toml", kNodeText + extra_lines));
  }

  TemporaryDirectory directory;
};

TEST_F(RoleConfigTest, MinimalNodeFileHasSafeDefaults) {
  const Result<NodeFile> file = load_node("controllers = ['a:1', '[::1]:2']");
  ASSERT_TRUE(file.ok()) << file.status();
  EXPECT_EQ(file->node.id, 3);
  EXPECT_EQ(file->data_directory, directory.get_path() / "data");
  EXPECT_EQ(file->node.access.cluster_secret, kSecret);
  EXPECT_THAT(file->node.listen_address, testing::StartsWith("127.0.0.1:"));
  EXPECT_FALSE(file->node.test_mode);
  EXPECT_THAT(format_config(*file), testing::Not(HasSubstr(kSecret)));
}

TEST_F(RoleConfigTest, ListedDisksAreDevicesWithAnIndexDirectory) {
  const auto load = [&](const std::string& lines) {
    return load_node_file(write_file("node.toml", "id = 3\nsecret_file = 'secret'\ncontrollers = ['a:1']\n" + lines));
  };
  const std::string disks = "[[disk]]\npath = '/a'\n[[disk]]\npath = '/b'\nfailed = true\n";
  const NodeFile file =
      load_node_file(write_file("copy.toml", format_config(load("index_directory = '/i'\n" + disks).value()))).value();
  EXPECT_EQ(file.data_directory, "/i");
  EXPECT_EQ(file.node.disk_count, 2);
  EXPECT_FALSE(file.node.simulate_disks);
  EXPECT_EQ(file.get_index_memory(), kGiB);
  EXPECT_TRUE(file.disks.at(1).path == "/b" && file.disks.at(1).is_failed && !file.disks.at(0).is_failed);

  const auto get_error = [&](const std::string& lines) { return get_message(load(lines).status()); };
  EXPECT_THAT(get_error("data_directory = '/i'\n" + disks), HasSubstr("has an index_directory instead"));
  EXPECT_THAT(get_error("index_directory = '/i'\n"), HasSubstr("needs a [[disk]] table"));
  EXPECT_THAT(get_error("index_directory = '/a/'\n" + disks), HasSubstr("a disk has this path"));
  EXPECT_THAT(get_error("index_directory = '/i'\n" + disks + disks), HasSubstr("an earlier disk has this path"));
  EXPECT_THAT(get_error("index_directory = '/i'\ndisks_per_node = 2\n" + disks), HasSubstr("give the number of disks"));
}

TEST_F(RoleConfigTest, DefaultBatchIntervalDependsOnTheDiskModel) {
  const auto get_interval = [&](const std::string& lines) {
    return load_node("controllers = ['a:1']\n" + lines).value().get_batch_interval();
  };
  EXPECT_EQ(get_interval(""), 400us);
  EXPECT_EQ(get_interval("disk.simulate = false"), 250us);
  EXPECT_EQ(get_interval("batch_interval = '0s'"), 0s);
}

TEST_F(RoleConfigTest, RejectsInvalidValues) {
  const auto get_error = [&](const std::string& lines) { return get_message(load_node(lines).status()); };
  EXPECT_THAT(get_error("controllers = []"), HasSubstr("node.toml:4: controllers = []: expected at least one"));
  EXPECT_THAT(get_error("controllers = ['a']"), HasSubstr("controllers[0] = \"a\": expected \"host:port\""));
  EXPECT_THAT(get_error("controllers = ['a:1']\ndisk.bandwidth = '1B/s'"), HasSubstr("from 10kB/s"));
  EXPECT_THAT(get_error("controllers = ['a:65536']"), HasSubstr("a:65536"));
  EXPECT_THAT(get_error("controllers = ['a:1']\npolicy = 'lifo'"), HasSubstr("node.toml:5: policy = \"lifo\""));
  EXPECT_THAT(get_error("controllers = ['a:1']\npolicy = 'FIFO:Slice=1MiB'"), testing::IsEmpty());
  EXPECT_THAT(get_error("controllers = ['a:1']\nlisten = '0.0.0.0:7000'"), HasSubstr("advertise"));
  for (const std::string address : {"0.0.0.0:7000", "[::]:7000", "10.0.0.1:0"}) {
    EXPECT_THAT(get_error("controllers = ['a:1']\nadvertise = '" + address + "'"), HasSubstr("cannot connect"));
  }
  EXPECT_THAT(get_error("controllers = ['a:1']\nadvertise = '10.0.0.1:7000'"), testing::IsEmpty());
}

TEST_F(RoleConfigTest, PlaintextBeyondTheMachineNeedsAnExplicitSetting) {
  const auto get_controller_error = [&](const std::string& lines) {
    const std::string text = "listen = '127.0.0.1:1'\nsecret_file = 'secret'\n" + lines;
    return get_message(load_controller_file(write_file("controller.toml", text)).status());
  };
  EXPECT_EQ(get_controller_error("etcd = ['127.0.0.1:1']\nmonitoring.listen = '127.0.0.1:2'"), "");
  const std::string remote_etcd = "etcd = ['127.0.0.1:1', '203.0.113.1:1']\n";
  EXPECT_THAT(get_controller_error(remote_etcd), HasSubstr("etcd_allow_plaintext"));
  EXPECT_EQ(get_controller_error(remote_etcd + "etcd_allow_plaintext = true"), "");
  const std::string open_monitoring = "etcd = ['127.0.0.1:1']\nmonitoring.listen = '0.0.0.0:2'\n";
  EXPECT_THAT(get_controller_error(open_monitoring), HasSubstr("monitoring.allow_plaintext"));
  EXPECT_EQ(get_controller_error(open_monitoring + "monitoring.allow_plaintext = true"), "");

  const std::string open_s3 = "controllers = ['a:1']\nsecret_file = 'secret'\ns3.listen = '[::]:1'\n";
  EXPECT_THAT(get_message(load_gateway_file(write_file("a.toml", open_s3)).status()), HasSubstr("s3.allow_plaintext"));
  EXPECT_TRUE(load_gateway_file(write_file("b.toml", open_s3 + "s3.allow_plaintext = true")).ok());

  EXPECT_EQ(load_node("controllers = ['a:1']")->encryption, EncryptionMode::kRemote);
  EXPECT_EQ(load_node("controllers = ['a:1']\nencryption = 'off'")->encryption, EncryptionMode::kOff);
  EXPECT_THAT(get_message(load_node("controllers = ['a:1']\nencryption = 'no'").status()), HasSubstr("always"));
}

TEST_F(RoleConfigTest, EtcdTakesUrlsWhoseSchemeAgreesWithItsTlsSettings) {
  const auto load_controller = [&](const std::string& endpoints) {
    return load_controller_file(write_file("a.toml", "listen = 'a:1'\nsecret_file = 'secret'\netcd = " + endpoints));
  };
  EXPECT_THAT(load_controller("['http://127.0.0.1:1/', '127.0.0.1:2']").value().etcd_addresses,
              testing::ElementsAre("127.0.0.1:1", "127.0.0.1:2"));
  EXPECT_THAT(get_message(load_controller("['https://127.0.0.1:1']").status()), HasSubstr("[etcd_tls] is not set"));
  EXPECT_FALSE(load_controller("['http://']").ok());
}

TEST_F(RoleConfigTest, TellsGeneratedSecretsFromChosenAndDamagedOnes) {
  RealRuntime runtime;
  const std::string secret = generate_secret_text(runtime);
  EXPECT_NE(secret, generate_secret_text(runtime));
  EXPECT_TRUE(is_generated_secret(load_secret_file(write_file("a", "\xEF\xBB\xBF" + secret + "\r\n\r\n")).value()));
  EXPECT_FALSE(is_generated_secret("correct horse battery staple"));
  for (const std::string& text : {secret.substr(0, 40), secret + "0", '"' + secret + '"', "secret = " + secret})
    EXPECT_THAT(get_message(load_secret_file(write_file("a", text)).status()), HasSubstr("fails its checksum"));
  EXPECT_TRUE(absl::IsAlreadyExists(create_secret_file(runtime, directory.get_path() / "secret")));
}

// Each handshake would show a MAC under the secret, against which its receiver could test guesses.
TEST_F(RoleConfigTest, NoRoleAcceptsAChosenSecret) {
  write_file("chosen", "correct horse battery staple");
  const auto is_refused = HasSubstr("`tierq secret generate` did not write the secret in");
  const std::string alternate = "secret_file = 'secret'\nalternate_secret_file = 'chosen'\n";
  const auto load_controller = [&](const std::string& lines) {
    return get_message(
        load_controller_file(write_file("a", "listen = 'a:1'\netcd = ['127.0.0.1:1']\n" + lines)).status());
  };
  for (const std::string& lines : {std::string("secret_file = 'chosen'\n"), alternate}) {
    const std::string text = lines + "controllers = ['a:1']\n";
    EXPECT_THAT(get_message(load_node_file(write_file("a", text + "id = 3\ndata_directory = 'data'")).status()),
                is_refused);
    EXPECT_THAT(get_message(load_gateway_file(write_file("a", text)).status()), is_refused);
    EXPECT_THAT(load_controller(lines), is_refused);
  }
  for (const std::string key : {"admin_token_file", "monitoring.token_file"})
    EXPECT_THAT(load_controller("secret_file = 'secret'\n" + key + " = 'chosen'"), is_refused);
}

TEST_F(RoleConfigTest, RejectsExposedSecret) {
  std::filesystem::permissions(directory.get_path() / "secret", std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  const std::string error = get_message(load_node("controllers = ['a:1']").status());
  EXPECT_THAT(error, HasSubstr("chmod 600"));
  EXPECT_THAT(error, testing::Not(HasSubstr(kSecret)));
}

TEST_F(RoleConfigTest, ClusterFileOverridesDefaultsAndRoundTrips) {
  const Result<LocalClusterConfig> config =
      load_cluster_file(write_file("a.toml", "[cluster]\nout_timeout = '2s'\ncontrollers = 5\n[disk]\nio_time = '8ms'"),
                        {.node_count = 20});
  ASSERT_TRUE(config.ok()) << config.status();
  const Result<LocalClusterConfig> reloaded = load_cluster_file(write_file("b.toml", format_config(*config)));
  ASSERT_TRUE(reloaded.ok()) << reloaded.status();
  EXPECT_EQ(reloaded->node_count, 20);
  EXPECT_EQ(reloaded->controller_count, 5);
  EXPECT_EQ(reloaded->controller.out_timeout, 2s);
  EXPECT_EQ(reloaded->node.disk_profile.io_time, 8ms);
}

// 0.6.0 refuses the key, and must be able to start a local cluster until the upgrade is finalized.
TEST_F(RoleConfigTest, StoredClusterFileHasZonesOnlyIfSet) {
  LocalClusterConfig config{.controller_count = 3, .rack_count = 6};
  EXPECT_THAT(format_config(config), testing::Not(HasSubstr("zones")));
  config.zone_count = 3;
  EXPECT_EQ(load_cluster_file(write_file("a.toml", format_config(config))).value().zone_count, 3);
}

TEST_F(RoleConfigTest, ClusterFileReplacesStoredDomainsAndUnsetsPaths) {
  LocalClusterConfig stored;
  stored.s3.domains = {"old.example.com"};
  stored.s3.tls_certificate_file = "/old.pem";
  stored.s3.tls_key_file = "/old.key";
  EXPECT_EQ(load_cluster_file(write_file("a.toml", ""), stored)->s3.domains, stored.s3.domains);
  const Result<LocalClusterConfig> config = load_cluster_file(
      write_file("b.toml", "[s3]\ndomains = ['new.example.com']\ntls_certificate_file = ''\ntls_key_file = ''"),
      stored);
  ASSERT_TRUE(config.ok()) << config.status();
  EXPECT_THAT(config->s3.domains, testing::ElementsAre("new.example.com"));
  EXPECT_EQ(config->s3.tls_certificate_file, "");
}

TEST_F(RoleConfigTest, RefusesEndlessFile) {
  EXPECT_THAT(get_message(load_cluster_file("/dev/zero").status()), HasSubstr("longer than"));
}

}  // namespace
}  // namespace tierq::config
