#include "bench/check/promises.h"

#include <future>

#include "bench/history/class_records.h"

namespace tierq::check {
namespace {

// A class's reservation is promised only as far as its tenant's is.
history::RunRecord make_class_record(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  history::RunRecord result = history::split_classes(record);
  const bool is_overcommitted = overlaps_any(view.get_overcommitted_intervals(), {.end = record.duration});
  for (std::size_t index = 0; index < result.tenants.size(); ++index) {
    const auto& tenant_policies = record.tenants[record.classes[index].tenant].policies;
    for (std::size_t step = 0; step < tenant_policies.size(); ++step) {
      if (is_overcommitted || tenant_policies[step].policy.reservation == 0)
        result.tenants[index].policies[step].policy.reservation = 0;
    }
  }
  return result;
}

void merge_verdict(Verdict other, Verdict& verdict) {
  if (other.status == PromiseStatus::kNotExercised) return;
  if (other.margin && (!verdict.margin || *other.margin < *verdict.margin)) {
    verdict.status = other.status;
    verdict.margin = other.margin;
    verdict.worst_window = other.worst_window;
    verdict.message = other.message;
  }
  verdict.broken_windows.insert(verdict.broken_windows.end(), other.broken_windows.begin(), other.broken_windows.end());
  verdict.broken_tenants.merge(other.broken_tenants);
  if (other.largest_miss.request_count > verdict.largest_miss.request_count) verdict.largest_miss = other.largest_miss;
}

void check_classes(const RunView& view, std::vector<Verdict>& verdicts) {
  const history::RunRecord promised = make_class_record(view);
  const RunView promised_view(promised);
  const history::RunRecord configured = history::split_classes(view.get_record());
  for (const Verdict& verdict : {check_reservation(promised_view), check_limit(promised_view),
                                 check_isolation(promised_view), check_class_weight(RunView(configured))}) {
    merge_verdict(verdict, *std::ranges::find(verdicts, verdict.promise, &Verdict::promise));
  }
}

}  // namespace

std::vector<Verdict> check_promises(const RunView& view) {
  std::vector<std::future<Verdict>> futures;
  for (const auto checker : {check_saved, check_answered, check_reservation, check_limit, check_repair_floor,
                             check_degraded, check_weight, check_overload, check_isolation}) {
    futures.push_back(std::async(std::launch::async, checker, std::cref(view)));
  }
  std::vector<Verdict> verdicts;
  verdicts.reserve(futures.size());
  for (std::future<Verdict>& future : futures) verdicts.push_back(future.get());
  if (!view.get_record().classes.empty()) check_classes(view, verdicts);
  return verdicts;
}

}  // namespace tierq::check
