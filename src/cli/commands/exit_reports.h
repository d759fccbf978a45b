#pragma once

namespace tierq::cli {

// Makes a crash, an abort and an uncaught exception write their stack to stderr. Call it before starting threads.
void install_exit_reports(const char* program_path);

// Flushes stdout. If any of it could not be written, says so on stderr and returns true.
bool report_lost_output();

}  // namespace tierq::cli
