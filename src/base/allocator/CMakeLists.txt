# Linking this module replaces the allocator. A request allocates several coroutine frames that are too large for
# glibc's per-thread cache. The sanitizers bring their own allocator.
tierq_add_module(allocator)
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
  find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
  target_link_libraries(tierq_allocator PUBLIC -Wl,--push-state,--no-as-needed ${MIMALLOC_LIBRARY} -Wl,--pop-state)
  target_compile_definitions(tierq_allocator PRIVATE TIERQ_USE_MIMALLOC)
endif()
