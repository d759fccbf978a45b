#include "server/s3/request/md5_batcher.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

namespace tierq::s3 {
namespace {

// Less data is hashed in a small fraction of the pass that it would wait for.
constexpr std::size_t kMinBatchedSize = 16 * kKiB;

}  // namespace

Task<> Md5Batcher::update_hash(Md5& hash, std::string_view data, TenantId tenant) {
  if (data.size() < kMinBatchedSize) co_return hash.update(data);
  Job job{{}, tenant, {&hash, data}, Signal(runtime_)};
  if (jobs_.empty()) timer_.start_at(runtime_.now());
  jobs_.push_back(job);
  co_await job.finished.wait();
}

void Md5Batcher::run_jobs() {
  // A job's rank is the number of its tenant's earlier jobs.
  absl::flat_hash_map<TenantId, std::size_t> job_counts;
  std::vector<std::tuple<std::size_t, std::size_t, Job*>> ranked_jobs;
  for (Job& job : jobs_) ranked_jobs.emplace_back(job_counts[job.tenant]++, ranked_jobs.size(), &job);
  std::ranges::sort(ranked_jobs);
  ranked_jobs.resize(std::min(ranked_jobs.size(), Md5::kLaneCount));

  std::vector<Md5::Update> updates;
  for (const auto& [rank, index, job] : ranked_jobs) {
    updates.push_back(job->update);
    job->unlink();
    job->finished.notify();
  }
  Md5::apply_updates(updates);
  if (!jobs_.empty()) timer_.start_at(runtime_.now() + 1ns);
}

}  // namespace tierq::s3
