tierq_add_module(http tierq_real_runtime absl::strings absl::time OpenSSL::SSL)
