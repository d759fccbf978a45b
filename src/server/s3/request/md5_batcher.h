#pragma once

#include <boost/intrusive/list.hpp>

#include "runtime/signal.h"
#include "server/s3/request/md5.h"

namespace tierq::s3 {

// Computes together the MD5 updates that concurrent requests start. One pass of the event loop computes
// one vector's worth of them, taken from the tenants in turn.
class Md5Batcher {
 public:
  explicit Md5Batcher(Runtime& runtime) : runtime_(runtime), timer_(runtime.get_timers(), [this] { run_jobs(); }) {}

  // Returns to the event loop, unless `data` is small. A cancelled update leaves `hash` unspecified.
  Task<> update_hash(Md5& hash, std::string_view data, TenantId tenant);

 private:
  struct Job : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TenantId tenant;
    Md5::Update update;
    Signal finished;
  };

  void run_jobs();

  Runtime& runtime_;
  boost::intrusive::list<Job, boost::intrusive::constant_time_size<false>> jobs_;
  Timer timer_;
};

}  // namespace tierq::s3
