#pragma once

#include <string>

namespace tierq {

// Paths of PEM files. An empty path is not loaded.
struct TlsFiles {
  std::string ca_file;           // The only authorities that a client trusts.
  std::string certificate_file;  // The certificate chain to present.
  std::string key_file;
};

}  // namespace tierq
