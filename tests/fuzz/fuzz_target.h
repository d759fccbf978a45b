#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace tierq::fuzz {

// `run_input` aborts if the parser breaks its contract. The sanitizers find the other defects.
struct Target {
  std::vector<Bytes> seeds;
  std::function<void(std::string_view input)> run_input;
};

Target make_codec_target();
Target make_stored_formats_target();
Target make_frames_target();
Target make_tls_records_target();
Target make_native_protocol_target();
Target make_admin_protocol_target();
Target make_signatures_target();
Target make_s3_request_target();
Target make_units_target();
Target make_scenario_file_target();
Target make_tenant_file_target();

}  // namespace tierq::fuzz
