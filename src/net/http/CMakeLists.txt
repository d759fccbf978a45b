tierq_add_module(http tierq_real_runtime tierq_resources absl::strings absl::time OpenSSL::SSL)
