#include "server/s3/md5_batcher.h"

#include <vector>

namespace tierq::s3 {
namespace {

// Less data is hashed in a small fraction of the pass that it would wait for.
constexpr std::size_t kMinBatchedSize = 16 * kKiB;

}  // namespace

Task<> Md5Batcher::update_hash(Md5& hash, std::string_view data) {
  if (data.size() < kMinBatchedSize) co_return hash.update(data);
  Job job{{}, {&hash, data}, Signal(runtime_)};
  if (jobs_.empty()) timer_.start_at(runtime_.now());
  jobs_.push_back(job);
  co_await job.finished.wait();
}

void Md5Batcher::run_jobs() {
  std::vector<Md5::Update> updates;
  for (const Job& job : jobs_) updates.push_back(job.update);
  Md5::apply_updates(updates);
  jobs_.clear_and_dispose([](Job* job) { job->finished.notify(); });
}

}  // namespace tierq::s3
