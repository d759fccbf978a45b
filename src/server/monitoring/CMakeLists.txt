find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
tierq_add_module(monitoring tierq_controller tierq_gateway tierq_http tierq_node nlohmann_json::nlohmann_json
                 PkgConfig::prometheus)
target_compile_definitions(tierq_monitoring PRIVATE TIERQ_VERSION="${PROJECT_VERSION}")
set_source_files_properties(controller_routes.cpp PROPERTIES COMPILE_OPTIONS -Wno-c23-extensions) # For #embed.
