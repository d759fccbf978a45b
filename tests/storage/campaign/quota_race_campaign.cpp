#include <set>
#include <string>
#include <vector>

#include "net/http/text.h"
#include "storage/campaign/multipart_run.h"
#include "storage/campaign/quota_campaign.h"

namespace tierq::campaign {
namespace {

constexpr std::uint64_t kUnitSize = 8 * kKiB;  // Of parts. Half of it exceeds the size of all manifests.
constexpr std::uint64_t kLargeQuota = 100'000 * kUnitSize;
constexpr Duration kPromisedLag = 5s;
constexpr Duration kErasureDelay = 1min;
constexpr Duration kProbeInterval = 250ms;
constexpr int kRaceCount = 12;

class QuotaRaceRun : public MultipartRun {
 public:
  using MultipartRun::MultipartRun;

  CampaignResult run_workloads() {
    result_.add_failure(set_quota(kLargeQuota));
    require_success({"PUT", "/bucket"});
    put_multipart_object("/bucket/base");
    std::vector workloads = {&QuotaRaceRun::race_completions, &QuotaRaceRun::replace_parts,
                             &QuotaRaceRun::race_first_attempts, &QuotaRaceRun::erase_backlog,
                             &QuotaRaceRun::delete_many_objects};
    random_.shuffle(workloads);
    workloads.resize(2);
    for (const auto workload : workloads) {
      (this->*workload)();
      result_.add_failure(change_tenant({.remove_limit = true, .terms = {.quota_bytes = kLargeQuota}}));
      simulator_.run_for(kPromisedLag);
    }
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  struct Upload {
    [[nodiscard]] std::string get_target() const { return fmt::format("{}?uploadId={}", path, id); }

    [[nodiscard]] S3Request make_part_request(std::uint64_t part_number, std::uint64_t unit_count = 1) const {
      return {"PUT", fmt::format("{}?partNumber={}&uploadId={}", path, part_number, id),
              Bytes(unit_count * kUnitSize, 'x')};
    }

    std::string path;
    std::string id;
  };

  // A delete, a PUT or another completion of the key starts at any time during a completion.
  void race_completions() {
    for (int index = 0; index < kRaceCount; ++index) {
      const std::string path = fmt::format("/bucket/raced-{}", random_.draw_below(kRaceCount));
      const std::uint64_t kind = random_.draw_below(5);
      const S3Request competitor = kind == 0 ? prepare_completion(path) : S3Request{kind < 3 ? "DELETE" : "PUT", path};
      run_concurrently({prepare_completion(path), competitor}, completion_duration_);
    }
    check_answers("after races with completions");
  }

  void replace_parts() {
    for (int index = 0; index < 3; ++index) {
      const Upload& upload = open_uploads_.emplace_back(create_upload("/bucket/replaced"));
      for (int attempt = 0; attempt < 2; ++attempt)
        require_success(upload.make_part_request(1, 1 + random_.draw_below(4)));
    }
    check_answers("after replaced parts");
  }

  void race_first_attempts() {
    for (int index = 0; index < 4; ++index) {
      const Upload& upload = open_uploads_.emplace_back(create_upload("/bucket/hedged"));
      const std::uint64_t unit_count = random_.draw_bool(0.5) ? 1 : 2;
      run_concurrently({upload.make_part_request(1), upload.make_part_request(1, unit_count)},
                       completion_duration_ / 8);
    }
    check_answers("after concurrent attempts of parts");
  }

  // The erasures of aborted uploads outlast the checks, at the tenant's limit. An object is deleted among them.
  void erase_backlog() {
    put_multipart_object("/bucket/deleted");
    std::vector<S3Request> aborts;
    for (int index = 0; index < 9; ++index) {
      const Upload upload = create_upload("/bucket/aborted");
      for (std::uint64_t number = 25 + random_.draw_below(10); number > 0; --number)
        require_success(upload.make_part_request(number));
      aborts.push_back({"DELETE", upload.get_target()});
    }
    run_concurrently(aborts, 1s);
    set_low_limit();
    simulator_.run_for(kErasureDelay + random_.draw_duration(-10s, 2s));
    if (random_.draw_bool(0.5)) require_success({"DELETE", "/bucket/deleted"});
    check_answers("beside erasures", 8s);
  }

  void delete_many_objects() {
    Bytes body;
    for (int index = 0; index < 60; ++index) {
      put_multipart_object(fmt::format("/bucket/many-{}", index));
      paths_.erase(fmt::format("/bucket/many-{}", index));
      body += fmt::format("<Object><Key>many-{}</Key></Object>", index);
    }
    set_low_limit();
    const S3Response response = require_success({"POST", "/bucket?delete=", "<Delete>" + body + "</Delete>"});
    if (!response.find_element("Error").empty()) add_violation("DeleteObjects has failed for a key");
    check_answers("after the deletes of many objects");
  }

  void set_low_limit() {
    result_.add_failure(change_tenant({.limit = static_cast<double>(20 + random_.draw_below(20))}));
  }

  // The quota is half a unit above the live bytes, or equal to them.
  void check_answers(std::string_view situation, Duration duration = 1s) {
    const TimePoint start_time = simulator_.now();
    const std::uint64_t live_bytes = read_live_bytes();
    std::vector checks = {std::pair(live_bytes + (kUnitSize / 2), 200), std::pair(live_bytes, 507)};
    random_.shuffle(checks);
    for (const auto& [quota, expected_status] : checks) {
      result_.add_failure(set_quota(quota));
      simulator_.run_for(std::max(kPromisedLag - (simulator_.now() - start_time), Duration(3s)));
      for (const TimePoint end_time = simulator_.now() + duration; simulator_.now() < end_time;) {
        const int status = send_request({"PUT", "/bucket/empty"}, draw_gateway()).status;
        ++result_.write_check_count;
        if (status != expected_status) {
          add_violation(fmt::format("{}, a PUT got {} with {} live bytes and a quota of {}", situation, status,
                                    live_bytes, quota));
          return;
        }
        simulator_.run_for(kProbeInterval);
      }
    }
  }

  std::uint64_t read_live_bytes() {
    std::uint64_t byte_count = 0;
    for (const std::string& path : paths_) {
      const S3Response response = send_request({"GET", path}, 0);
      if (!response.is_success() && response.status != 404) add_violation(path + " is unreadable");
      if (response.is_success()) byte_count += response.body.size();
    }
    for (const Upload& upload : open_uploads_)
      byte_count +=
          http::parse_unsigned(require_success({"GET", upload.get_target()}).find_element("Size")).value_or(0);
    return byte_count;
  }

  Upload create_upload(const std::string& path) {
    return {path, require_success({"POST", path + "?uploads="}).find_element("UploadId")};
  }

  S3Request prepare_completion(const std::string& path) {
    paths_.insert(path);
    const Upload upload = create_upload(path);
    return {"POST", upload.get_target(), make_completion(1, require_success(upload.make_part_request(1)).etag)};
  }

  void put_multipart_object(const std::string& path) {
    const S3Request completion = prepare_completion(path);
    const TimePoint start_time = simulator_.now();
    require_success(completion);
    completion_duration_ = simulator_.now() - start_time;
  }

  // Each request but the first starts after a random delay of up to `max_delay`.
  void run_concurrently(const std::vector<S3Request>& requests, Duration max_delay) {
    TaskScope tasks;
    for (const S3Request& request : requests)
      tasks.spawn(send_after_delay(request, tasks.is_empty() ? 0s : random_.draw_duration(0s, max_delay)));
    if (!simulator_.run_until([&] { return tasks.is_empty(); }, 1min)) add_violation("a request has no end");
  }

  S3Response require_success(const S3Request& request) { return simulator_.run_task(send_checked_request(request)); }

  Task<> send_after_delay(S3Request request, Duration delay) {
    co_await sleep_for(simulator_.get_supervisor(), delay);
    co_await send_checked_request(std::move(request));
  }

  Task<S3Response> send_checked_request(S3Request request) {
    S3Response response = co_await start_request(request, draw_gateway());
    if (!response.is_success())
      add_violation(fmt::format("{} {} got {}", request.method, request.target, response.status));
    co_return response;
  }

  std::size_t draw_gateway() { return random_.draw_below(gateway_count_); }

  std::size_t gateway_count_ = 1 + random_.draw_below(cluster_.get_gateway_count());  // That get requests.
  std::set<std::string> paths_;                                                       // Of the objects that may exist.
  std::vector<Upload> open_uploads_;                                                  // Each has one part.
  Duration completion_duration_{};
};

}  // namespace

CampaignResult run_quota_race_campaign(std::uint64_t seed) {
  return MultipartRun::run_simulation(seed, std::nullopt, [](SimCluster& cluster, Tenant tenant, Random& random) {
    return QuotaRaceRun(cluster, std::move(tenant), random).run_workloads();
  });
}

}  // namespace tierq::campaign
