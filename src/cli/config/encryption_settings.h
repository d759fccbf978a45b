#pragma once

#include <algorithm>
#include <array>

#include "cli/config/setting_visitors.h"
#include "net/http/server_config.h"
#include "runtime/tcp/address.h"
#include "runtime/tcp/encryption_mode.h"

// The settings that let data leave the machine unencrypted. Each is an explicit choice.
namespace tierq::config {

void visit_encryption_mode(auto& visitor, EncryptionMode& mode) {
  constexpr std::array<std::string_view, 3> kNames = {"remote", "always", "off"};
  std::string name(kNames[static_cast<std::size_t>(mode)]);
  visitor.visit_string("encryption", name);
  const auto index = static_cast<std::size_t>(std::ranges::find(kNames, name) - kNames.begin());
  visitor.check_value("encryption", index < kNames.size(), R"(expected "remote", "always" or "off")");
  if (index < kNames.size()) mode = static_cast<EncryptionMode>(index);
}

// `contents` names what the listener's clients send or receive.
void visit_plain_listener(auto& visitor, const std::string& section, const http::ServerConfig& server,
                          bool& allows_plaintext, std::string_view contents) {
  visitor.visit_bool(section + ".allow_plaintext", allows_plaintext);
  if (allows_plaintext || !server.tls_certificate_file.empty() || server.listen_address.empty()) return;
  visitor.check_value(section + ".listen", is_loopback_address(server.listen_address),
                      fmt::format("{1} would cross the network unencrypted; set `{0}.tls_certificate_file` and "
                                  "`{0}.tls_key_file`, or `{0}.allow_plaintext = true`",
                                  section, contents));
}

void visit_plain_etcd(auto& visitor, const std::vector<std::string>& addresses, const TlsFiles& tls,
                      bool& allows_plaintext) {
  visitor.visit_bool("etcd_allow_plaintext", allows_plaintext);
  visitor.check_value(
      "etcd", allows_plaintext || !tls.ca_file.empty() || std::ranges::all_of(addresses, is_loopback_address),
      "etcd holds the tenants' keys and has an address that other machines can reach; set `[etcd_tls]`, or "
      "`etcd_allow_plaintext = true`");
}

}  // namespace tierq::config
