#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/resource.h>

#include "runtime/loop/worker_pool.h"
#include "runtime/real/real_runtime.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

TEST(DescriptorLimitTest, WorkerPoolRunsAJobOnceADescriptorIsFree) {
  RealRuntime runtime;
  WorkerPool pool(runtime.get_event_loop(), 2, 1s);
  // The sanitizers need a descriptor for the first check of each type.
  WorkerPool(runtime.get_event_loop(), 1, 1s).submit_job([] {}, [] {});
  bool is_done = false;
  {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &limit); };
    const rlimit exhausted{.rlim_cur = 0, .rlim_max = limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
    pool.submit_job([] {}, [&] { is_done = true; });
  }
  for (const TimePoint deadline = runtime.now() + 60s; !is_done && runtime.now() < deadline;)
    runtime.run_task(sleep_for(runtime, 1ms));
  EXPECT_TRUE(is_done);
}

// RLIMIT_NPROC does not bind root, but a stack that cannot be mapped makes `pthread_create` fail in the same way.
TEST(ThreadLimitTest, WorkerPoolRunsAJobOnceAThreadCanStart) {
  RealRuntime runtime;
  WorkerPool pool(runtime.get_event_loop(), 2, 1s);
  pthread_attr_t attributes;
  std::size_t stack_size = 0;
  ASSERT_EQ(pthread_getattr_default_np(&attributes), 0);
  pthread_attr_getstacksize(&attributes, &stack_size);
  pthread_attr_setstacksize(&attributes, std::size_t{1} << 60U);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  bool is_done = false;
  pool.submit_job([] {}, [&] { is_done = true; });
  runtime.run_task(sleep_for(runtime, 30ms));
  EXPECT_FALSE(is_done);
  pthread_attr_setstacksize(&attributes, stack_size);
  ASSERT_EQ(pthread_setattr_default_np(&attributes), 0);
  pthread_attr_destroy(&attributes);
  for (const TimePoint deadline = runtime.now() + 60s; !is_done && runtime.now() < deadline;)
    runtime.run_task(sleep_for(runtime, 1ms));
  EXPECT_TRUE(is_done);
}

}  // namespace
}  // namespace tierq
