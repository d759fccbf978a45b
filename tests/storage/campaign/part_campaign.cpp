#include <map>

#include "storage/campaign/multipart_run.h"
#include "storage/campaign/quota_campaign.h"

namespace tierq::campaign {
namespace {

constexpr std::uint64_t kPartSize = 32 * kKiB;  // Far above the size of all manifests.
constexpr int kStepCount = 10;
constexpr std::uint64_t kKeyCount = 3;

// For garbage to stop counting while its gateway runs, and after that has restarted.
constexpr Duration kCountingTimeout = 5s;
constexpr Duration kTakeoverTimeout = 30s;

constexpr Duration kCollectionTimeout = 90s;  // After that, for the parts of deletes and aborts.

// The same in an outage, until the garbage is subtracted or flagged. A stopped gateway's flag is offered after a
// minute.
constexpr Duration kFlaggingTimeout = 10s;
constexpr Duration kFlagTakeoverTimeout = 90s;

constexpr int kOutageObjectCount = 6;
constexpr int kProbeCount = 8;

class PartRun : public MultipartRun {
 public:
  using MultipartRun::MultipartRun;

  CampaignResult run_steps() {
    repeat_request({"PUT", "/bucket"}, /*may_restart=*/false);
    for (int step = 0; step < kStepCount; ++step) run_step(fmt::format("/bucket/{}", random_.draw_below(kKeyCount)));
    simulator_.run_for(restart_probability_ > 0 ? kTakeoverTimeout : kCountingTimeout);
    check_stored_bytes();
    if (restart_probability_ > 0) restart_processes();
    simulator_.run_for(kCollectionTimeout);
    check_stored_bytes();
    for (const std::string& upload_id : deleted_upload_ids_)
      check_prefix_empty("p" + upload_id + "/", fmt::format("upload {} still has parts", upload_id));
    for (const auto& [path, upload_id] : objects_) {
      if (send_request({"GET", path}, 0).body != Bytes(kPartSize, 'x')) add_violation(path + " is unreadable");
    }
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

  // The nodes stop before, between or directly after the requests, or while the collector deletes the parts.
  CampaignResult run_outage() {
    const double restart_probability = std::exchange(restart_probability_, 0);
    result_.add_failure(set_quota(1000 * kPartSize));
    repeat_request({"PUT", "/bucket"});
    std::vector<S3Request> requests;
    requests.reserve(kOutageObjectCount);
    for (int index = 0; index < kOutageObjectCount; ++index)
      requests.push_back(prepare_removal(fmt::format("/bucket/{}", index)));
    simulator_.run_for(kCountingTimeout);

    const Duration request_delay = random_.draw_bool(0.5) ? 5s : 0s;
    const Duration fault_delay =
        request_delay > 0s ? 0s : random_.draw_duration(0s, 2s) + (random_.draw_bool(0.3) ? 1min : 0s);
    TaskScope fault;
    fault.spawn(kill_nodes(fault_delay));
    simulator_.run_for(request_delay);
    const bool restarts_gateways = random_.draw_bool(restart_probability);
    std::vector<S3Request> acknowledged_requests;
    for (const S3Request& request : requests) {
      const std::size_t gateway = random_.draw_below(cluster_.get_gateway_count());
      if (send_request(request, gateway).is_success()) acknowledged_requests.push_back(request);
      if (restarts_gateways) simulator_.run_task(restart_gateway(gateway));
    }
    std::ignore = simulator_.run_until([&] { return fault.is_empty(); }, 2min);
    simulator_.run_for(restarts_gateways ? kFlagTakeoverTimeout : kFlaggingTimeout);
    check_refusals(acknowledged_requests);

    for (const NodeId node : killed_nodes_)
      result_.add_failure(cluster_.restart_process(cluster_.get_node_process(node)));
    // No group is frozen any more, but the collectors wait for their next attempts.
    simulator_.run_for(kFlaggingTimeout);
    check_refusals(acknowledged_requests);
    simulator_.run_for(kTakeoverTimeout);
    result_.add_failure(set_quota(1000 * kPartSize));
    simulator_.run_for(kCountingTimeout);
    for (const S3Request& request : requests) repeat_request(request, /*may_restart=*/false, /*is_repeated=*/true);
    run_upload("/bucket/last");
    simulator_.run_for(3 * kCollectionTimeout);
    check_stored_bytes();
    check_prefix_empty("g!", "a stalled flag remains");
    check_prefix_empty("g?", "a pending flag remains");
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  // Stores a part, and returns a request that leaves it unreferenced: an abort, a delete or an overwrite.
  S3Request prepare_removal(const std::string& path) {
    const std::string upload_id = repeat_request({"POST", path + "?uploads="}).find_element("UploadId");
    const std::string target = fmt::format("{}?uploadId={}", path, upload_id);
    const std::string etag =
        repeat_request({"PUT", fmt::format("{}?partNumber=1&uploadId={}", path, upload_id), Bytes(kPartSize, 'x')})
            .etag;
    if (random_.draw_bool(0.3)) return {"DELETE", target};
    repeat_request({"POST", target, make_completion(1, etag)});
    return {random_.draw_bool(0.5) ? "DELETE" : "PUT", path};
  }

  Task<> kill_nodes(Duration delay) {
    co_await sleep_for(simulator_.get_supervisor(), delay);
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) killed_nodes_.push_back(node);
    random_.shuffle(killed_nodes_);
    killed_nodes_.resize(3 + random_.draw_below(6));
    for (const NodeId node : killed_nodes_) cluster_.kill_process(cluster_.get_node_process(node));
  }

  // The ledger may lack the last writes of an unavailable group, so a removal counts only if its key is readable.
  void check_refusals(const std::vector<S3Request>& acknowledged_requests) {
    std::uint64_t max_live_bytes = kOutageObjectCount * kPartSize;
    for (const S3Request& request : acknowledged_requests) {
      const S3Response response = send_request({"GET", request.target}, 0);
      if (response.status == 404 || response.is_success()) max_live_bytes -= kPartSize;
    }
    // The change applies although the stopped nodes cannot confirm it.
    set_quota(max_live_bytes + (kPartSize / 2)).IgnoreError();
    simulator_.run_for(2s);
    for (int index = 0; index < kProbeCount; ++index) {
      if (send_request({"PUT", fmt::format("/bucket/empty-{}", index)}, 0).status == 507)
        add_violation(fmt::format("a PUT got 507 below its quota, with at most {} live bytes", max_live_bytes));
    }
  }

  void run_step(const std::string& path) {
    const auto object = objects_.find(path);
    if (object == objects_.end() || random_.draw_bool(0.4)) {
      run_upload(path);
    } else if (random_.draw_bool(0.5)) {
      repeat_request({"PUT", path, Bytes(kPartSize, 'x')});
      object->second.clear();
    } else {
      repeat_request({"DELETE", path});
      if (!object->second.empty()) deleted_upload_ids_.push_back(object->second);
      objects_.erase(object);
    }
  }

  // An upload has one part, and may have a second one that its completion omits.
  void run_upload(const std::string& path) {
    const std::string upload_id = repeat_request({"POST", path + "?uploads="}).find_element("UploadId");
    const std::string target = fmt::format("{}?uploadId={}", path, upload_id);
    const bool stays_open = random_.draw_bool(0.15);
    const std::uint64_t part_count = 1 + random_.draw_below(2);
    std::string etag;
    for (std::uint64_t attempt = 0, count = part_count + random_.draw_below(3); attempt < count; ++attempt) {
      const std::string part = fmt::format("{}?partNumber={}&uploadId={}", path, 1 + (attempt % part_count), upload_id);
      etag = repeat_request({"PUT", part, Bytes(kPartSize, 'x')}, /*may_restart=*/!stays_open).etag;
    }
    if (stays_open) {
      open_part_count_ += part_count;
    } else if (random_.draw_bool(0.25)) {
      repeat_request({"DELETE", target});
      deleted_upload_ids_.push_back(upload_id);
    } else {
      repeat_request({"POST", target, make_completion(1 + random_.draw_below(part_count), etag)});
      objects_[path] = upload_id;
    }
  }

  // A repeated abort gets 404 if its first attempt has applied.
  S3Response repeat_request(const S3Request& request, bool may_restart = true, bool is_repeated = false) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      const std::size_t gateway = random_.draw_below(cluster_.get_gateway_count());
      TaskScope restart;
      if (may_restart && attempt == 0 && random_.draw_bool(restart_probability_))
        restart.spawn(restart_gateway(gateway));
      S3Response response = send_request(request, gateway);
      std::ignore = simulator_.run_until([&] { return restart.is_empty(); }, 1min);
      if (response.is_success() ||
          ((attempt > 0 || is_repeated) && request.method == "DELETE" && response.status == 404))
        return response;
    }
    add_violation(fmt::format("{} {} keeps failing", request.method, request.target));
    return {};
  }

  Task<> restart_gateway(std::size_t gateway) {
    co_await sleep_for(simulator_.get_supervisor(), random_.draw_duration(0ms, 40ms));
    result_.add_failure(cluster_.restart_process(cluster_.get_gateway_process(gateway)));
    co_await sleep_for(simulator_.get_supervisor(), 300ms);
  }

  void restart_processes() {
    for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway)
      simulator_.run_task(restart_gateway(gateway));
    if (random_.draw_bool(0.5)) return;
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
      result_.add_failure(cluster_.restart_process(cluster_.get_node_process(node)));
  }

  // Sets the quota to the live bytes, and then half a part higher.
  void check_stored_bytes() {
    const std::uint64_t live_bytes = (objects_.size() + open_part_count_) * kPartSize;
    for (const auto& [quota, expected_status] :
         {std::pair(live_bytes, 507), std::pair(live_bytes + (kPartSize / 2), 200)}) {
      if (quota == 0) continue;
      result_.add_failure(set_quota(quota));
      simulator_.run_for(2s);
      if (const int status = send_request({"PUT", "/bucket/empty"}, 0).status; status != expected_status)
        add_violation(fmt::format("a PUT got {} with {} live bytes and a quota of {}", status, live_bytes, quota));
    }
  }

  double restart_probability_ = random_.draw_bool(0.2) ? 0 : 0.5;
  std::map<std::string, std::string> objects_;  // Upload ids by path. That of a plain object is empty.
  std::uint64_t open_part_count_ = 0;
  std::vector<std::string> deleted_upload_ids_;
  std::vector<NodeId> killed_nodes_;
};

}  // namespace

CampaignResult run_part_campaign(std::uint64_t seed) {
  return MultipartRun::run_simulation(seed, std::nullopt, [](SimCluster& cluster, Tenant tenant, Random& random) {
    return PartRun(cluster, std::move(tenant), random).run_steps();
  });
}

CampaignResult run_garbage_campaign(std::uint64_t seed) {
  return MultipartRun::run_simulation(seed, 18, [](SimCluster& cluster, Tenant tenant, Random& random) {
    return PartRun(cluster, std::move(tenant), random).run_outage();
  });
}

}  // namespace tierq::campaign
