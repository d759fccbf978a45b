find_package(tomlplusplus REQUIRED)
tierq_add_module(config tierq_base)
target_link_libraries(tierq_config PRIVATE tomlplusplus::tomlplusplus)
