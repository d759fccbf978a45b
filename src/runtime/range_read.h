#pragma once

#include "runtime/completion.h"
#include "runtime/storage.h"

namespace tierq {

// Awaits `Storage::read_range`. It does not suspend if the range is cached.
inline Task<Result<RangeEntries>> read_range(Runtime& runtime, Storage& storage, ScanRange range) {
  co_return co_await await_callback<Result<RangeEntries>>(
      runtime, [&](const auto& callback) { storage.read_range(range, callback); });
}

// Awaits `Storage::prefetch`.
inline Task<> prefetch_range(Runtime& runtime, Storage& storage, ScanRange range) {
  co_await await_callback<bool>(runtime,
                                [&](const auto& callback) { storage.prefetch(range, [callback] { callback(true); }); });
}

}  // namespace tierq
