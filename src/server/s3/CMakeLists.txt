find_package(pugixml REQUIRED)
tierq_add_module(s3 tierq_gateway tierq_http pugixml::pugixml nlohmann_json::nlohmann_json)
