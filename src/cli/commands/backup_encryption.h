#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "base/result.h"
#include "runtime/runtime.h"

// A backup is encrypted by the command, under a key that no process of the cluster has. So neither the loss of the
// controllers nor the replacement of their secrets affects it.
namespace tierq::cli {

// Adds --key-file to an administrative command.
void add_backup_key_option(CLI::App& command);

// These read the key that the options of `command` select.
Result<Bytes> encrypt_backup(const CLI::App& command, const Bytes& backup, Runtime& runtime);

// Returns a file without the header of an encrypted backup unchanged, and needs no key then: 0.6.0 encrypted none.
Result<Bytes> decrypt_backup(const CLI::App& command, Bytes file);

}  // namespace tierq::cli
