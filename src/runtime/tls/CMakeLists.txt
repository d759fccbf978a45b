tierq_add_module(tls tierq_runtime OpenSSL::SSL)

# Debian has this library for amd64 only. Without it, OpenSSL protects the records of TLS.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(tierq_tls PRIVATE ${IPSEC_MB_LIBRARY})
  # The library's header aligns its keys only if LINUX is defined.
  target_compile_definitions(tierq_tls PRIVATE TIERQ_HAS_IPSEC_MB LINUX)
endif()
