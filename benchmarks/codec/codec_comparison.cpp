// Encodes and decodes a lookup and its reply with the stored codec, the message codec and Protocol Buffers.
// protoc --cpp_out=. messages.proto; link with messages.pb.cc, protobuf-lite and benchmark_main.
#include <benchmark/benchmark.h>

#include "messages.pb.h"
#include "net/rpc/message_codec.h"
#include "storage/protocol/messages.h"

using namespace tierq;

ReadRecord make_request() { return {.key = Bytes(40, 'k'), .group_epoch = 1234, .notice = {300us, 0us, true}}; }

ReadRecord::Reply make_reply() {
  ReadRecord::Reply reply{{{1234, 7, ~0ULL}, true, Layout::for_size(512 * kKiB), {}, Bytes(60, 'm')}, {true, 800us}, 0};
  for (std::uint8_t index = 0; index < 9; ++index) reply.record.locations.push_back({index, {NodeId(index * 60), index}});
  return reply;
}

void fill(pb::Request& out, const ReadRecord& in) {
  out.set_key(in.key);
  out.set_group_epoch(in.group_epoch);
  out.set_io_class(static_cast<unsigned>(in.io_class));
  out.mutable_notice()->set_lead_time(in.notice.lead_time.count());
  out.mutable_notice()->set_has_priority(in.notice.has_priority);
}

void fill(pb::Reply& out, const ReadRecord::Reply& in) {
  pb::Record& record = *out.mutable_record();
  record.mutable_version()->set_epoch(in.record.version.epoch);
  record.mutable_version()->set_counter(in.record.version.counter);
  record.mutable_version()->set_write_id(in.record.version.write_id);
  record.set_exists(in.record.exists);
  record.mutable_layout()->set_size(in.record.layout.size);
  record.mutable_layout()->set_modeled_size(in.record.layout.modeled_size);
  record.mutable_layout()->set_modeled_stripe_size(in.record.layout.modeled_stripe_size);
  for (const ShardLocation& location : in.record.locations) {
    pb::Location& added = *record.add_locations();
    added.set_shard_index(location.shard_index);
    added.mutable_disk()->set_node(location.disk.node);
    added.mutable_disk()->set_index(location.disk.index);
  }
  record.set_metadata(in.record.metadata);
  out.mutable_shard()->set_present(in.shard.present);
  out.mutable_shard()->set_wait(in.shard.wait.count());
}

template <typename T>
void measure_codec(benchmark::State& state, T message, bool is_extensible) {
  Bytes buffer;
  for (auto iteration : state) {
    benchmark::DoNotOptimize(message);
    buffer.clear();
    T decoded;
    if (is_extensible) {
      rpc::append_message(buffer, message);
      benchmark::DoNotOptimize(rpc::decode_message(buffer, decoded));
    } else {
      wire::append_encoded(buffer, message);
      std::string_view input = buffer;
      benchmark::DoNotOptimize(wire::consume_encoded(input, decoded));
    }
    benchmark::DoNotOptimize(decoded);
  }
  state.counters["bytes"] = buffer.size();
}

// In its favor: an arena, and no conversion of the decoded message back to the struct.
template <typename Message, typename T>
void measure_protobuf(benchmark::State& state, const Message&, T message) {
  Bytes buffer;
  alignas(8) char block[8192];
  for (auto iteration : state) {
    google::protobuf::Arena arena(block, sizeof(block));
    auto* sent = google::protobuf::Arena::CreateMessage<Message>(&arena);
    fill(*sent, message);
    sent->SerializeToString(&buffer);
    benchmark::DoNotOptimize(google::protobuf::Arena::CreateMessage<Message>(&arena)->ParseFromString(buffer));
  }
  state.counters["bytes"] = buffer.size();
}

BENCHMARK_CAPTURE(measure_codec, stored_request, make_request(), false);
BENCHMARK_CAPTURE(measure_codec, message_request, make_request(), true);
BENCHMARK_CAPTURE(measure_protobuf, request, pb::Request(), make_request());
BENCHMARK_CAPTURE(measure_codec, stored_reply, make_reply(), false);
BENCHMARK_CAPTURE(measure_codec, message_reply, make_reply(), true);
BENCHMARK_CAPTURE(measure_protobuf, reply, pb::Reply(), make_reply());
