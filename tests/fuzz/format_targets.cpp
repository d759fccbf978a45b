// The wire codec and the stored formats.
#include "base/check.h"
#include "control/client/messages.h"
#include "fuzz/fuzz_target.h"
#include "net/native/messages.h"
#include "net/rpc/frame.h"
#include "net/rpc/handshake.h"
#include "runtime/sim/simulator.h"
#include "server/controller/log/control_state.h"
#include "server/s3/schema.h"
#include "storage/store/node_metadata.h"
#include "storage/store/record.h"

namespace tierq::fuzz {
namespace {

// Every value has one encoding, so whatever decodes must encode to the same bytes.
template <typename T>
void check_canonical(std::string_view input) {
  const std::optional<T> value = wire::decode<T>(input);
  check_invariant(!value || wire::encode(*value) == input, "two encodings decode to one value");

  // A message has several encodings, because it may have unknown or absent fields.
  T message{};
  if (rpc::decode_message(input, message) != rpc::DecodeResult::kOk) return;
  Bytes encoded;
  rpc::append_message(encoded, message);
  T copy{};
  check_invariant(
      rpc::decode_message(encoded, copy) == rpc::DecodeResult::kOk && wire::encode(copy) == wire::encode(message),
      "a message does not survive encoding");
}

template <typename... Types>
Target make_round_trip_target() {
  return {{wire::encode(Types{})...}, [](std::string_view input) { (check_canonical<Types>(input), ...); }};
}

void read_stored_value(Runtime& runtime, const Bytes& snapshot, std::string_view input) {
  if (const std::optional<ClusterMap> map = decode_map(input)) {
    check_invariant(decode_map(encode_map(*map)).has_value(), "an accepted map does not survive encoding");
  }
  ControlState state(runtime);
  check_invariant(state.apply_snapshot(snapshot), "the seed snapshot does not apply");
  if (state.apply_entry(input) || state.apply_snapshot(input)) std::ignore = state.encode_snapshot();
  if (const std::optional<Record> record = wire::decode<Record>(input); record && record->layout.is_valid()) {
    const std::uint32_t last_stripe = record->layout.get_stripe_count() - 1;
    check_invariant(record->layout.get_stripe_size(last_stripe / 2) <= kStripeSize, "a valid layout has a long stripe");
  }
  if (const auto metadata = s3::decode_stored<s3::ObjectMetadata>(input); metadata.ok()) {
    s3::format_etag(metadata->md5, metadata->part_count);
  }
  if (const Result<s3::PartKey> key = s3::parse_part_key(input); key.ok()) s3::make_part_key(*key);
  if (const std::optional<s3::UniqueId> id = s3::parse_id(input)) {
    check_invariant(s3::parse_id(s3::format_id(*id)) == id, "a formatted id parses to another");
  }
}

}  // namespace

Target make_codec_target() {
  return make_round_trip_target<rpc::Hello, rpc::Challenge, rpc::ErrorReply, native::Get, native::GetReply, native::Put,
                                control::Heartbeat, control::ChangeTenants, control::ExchangeMap, ClusterStatus,
                                StateChange, LogHead, Record, ShardId, NodeMetadata, s3::ObjectMetadata,
                                s3::UploadMetadata, s3::UploadState, s3::PartMetadata, s3::Manifest>();
}

Target make_stored_formats_target() {
  const auto simulator = std::make_shared<Simulator>();
  MapDelta delta{.cluster_id = 1, .epoch = 1};
  delta.nodes.push_back({.id = 0, .info = {.address = "node:1", .disks = {{}, {}}}});
  delta.groups.push_back({.id = 0, .group = {.backfills = {{}}}});
  StateChange change{.map = delta,
                     .tenants = TenantDelta{.version = 1, .last_id = 1, .changed = {{.id = 1, .name = "a"}}},
                     .maintenance = MaintenanceTable{{{0, 1h}}}};
  ControlState state(simulator->get_supervisor());
  check_invariant(state.apply_entry(wire::encode(change)), "the seed entry does not apply");
  ++change.map->epoch;
  ++change.tenants->version;
  const Bytes snapshot = state.encode_snapshot();
  return {{snapshot, wire::encode(change), encode_map(state.get_map()),
           wire::encode(Record{.exists = true, .layout = Layout::for_size(5 * kMiB), .locations = {{}}}),
           s3::encode_stored(s3::ObjectMetadata{.md5 = Bytes(16, 'm'), .fields = {{"a", "b"}}}), s3::make_part_key({}),
           s3::format_id({})},
          [simulator, snapshot](std::string_view input) {
            read_stored_value(simulator->get_supervisor(), snapshot, input);
          }};
}

}  // namespace tierq::fuzz
