#include "bench/check/linearizability.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <queue>
#include <tuple>
#include <vector>

// Every value has one put, so the put and the gets of a value must be adjacent in any linearization. If one of them
// completed before another was sent, the value must be current for the whole time in between: a zone, in which nothing
// else can take effect. Otherwise they can all take effect at one point, like a put that nobody read.
//
// Deletes all write the same value, so a sweep has to match them with the gets that found nothing. It applies every
// operation as late as possible, except that it applies puts as soon as they cannot be observed.
namespace tierq::check {
namespace {

using history::Attempt;
using history::kForever;
using history::kNoValue;
using history::Operation;
using history::Outcome;
using history::ValueId;

// Sends map to even points and completions to odd points, so that equal times count as concurrent.
using Point = std::int64_t;
constexpr Point to_send_point(Duration time) { return 2 * time.count(); }
constexpr Point to_completion_point(Duration time) { return (2 * time.count()) + 1; }
constexpr Duration to_time(Point point) { return Duration(point / 2); }

enum class Kind : std::uint8_t { kPut, kDelete, kMissingGet };

// An operation that takes effect at one point of [begin, end]. For a put and its gets, `begin` is the last send and
// `end` the first completion; if `end` < `begin`, they span the zone (end, begin).
struct Span {
  Point begin = 0;
  Point end = 0;
  Kind kind = Kind::kPut;
  ValueId value = kNoValue;
  Point put_sent = 0;
};

Anomaly make_anomaly(Point first, Point second, std::string description) {
  return {.interval = {.begin = std::max(Duration{}, to_time(std::min(first, second))),
                       .end = to_time(std::max(first, second))},
          .description = std::move(description)};
}

std::string describe_span(const Span& span) {
  if (span.kind == Kind::kPut) return fmt::format("value {} was written", span.value);
  return span.kind == Kind::kDelete ? "the key was deleted" : "a get found nothing";
}

std::optional<Anomaly> collect_spans(std::span<const Attempt> attempts, ValueId initial_value,
                                     std::vector<Span>& spans) {
  absl::flat_hash_map<ValueId, std::size_t> put_indexes;
  if (initial_value != kNoValue) {
    const Point sent = to_send_point(-kForever);
    put_indexes[initial_value] = 0;
    spans.push_back({.begin = sent, .end = sent + 1, .value = initial_value, .put_sent = sent});
  }
  for (const Attempt& attempt : attempts) {
    if (!attempt.is_write() || attempt.is_busy()) continue;
    const Point sent = to_send_point(attempt.sent);
    const Point completed = to_completion_point(attempt.is_success() ? attempt.completed : kForever);
    if (attempt.operation == Operation::kDelete) {
      spans.push_back({.begin = sent, .end = completed, .kind = Kind::kDelete});
    } else if (put_indexes.emplace(attempt.value_id, spans.size()).second) {
      spans.push_back({.begin = sent, .end = completed, .value = attempt.value_id, .put_sent = sent});
    } else {
      return make_anomaly(sent, sent, fmt::format("two puts have the value id {}", attempt.value_id));
    }
  }
  for (const Attempt& attempt : attempts) {
    if (attempt.is_write()) continue;
    const Point sent = to_send_point(attempt.sent);
    const Point completed = to_completion_point(attempt.completed);
    if (attempt.operation == Operation::kList) {
      if (attempt.outcome != Outcome::kCorrupt) continue;
      return make_anomaly(sent, completed, "a listing from this key on had a missing, unknown or misordered key");
    }
    if (attempt.outcome == Outcome::kCorrupt) return make_anomaly(sent, completed, "a get returned corrupt bytes");
    if (attempt.outcome == Outcome::kNotFound) {
      spans.push_back({.begin = sent, .end = completed, .kind = Kind::kMissingGet});
    }
    if (attempt.outcome != Outcome::kOk) continue;
    const auto put = put_indexes.find(attempt.value_id);
    if (put == put_indexes.end() || completed < spans[put->second].put_sent) {
      return make_anomaly(
          sent, completed,
          fmt::format("a get returned value {}, which had not been written or was refused as busy", attempt.value_id));
    }
    Span& span = spans[put->second];
    span.begin = std::max(span.begin, sent);
    span.end = std::min(span.end, completed);
  }
  return std::nullopt;
}

// Shrinks each span so that neither end lies in a zone. `zones` must be in time order.
std::optional<Anomaly> exclude_zones(const std::vector<Span>& zones, std::vector<Span>& spans) {
  const auto make_stale_read = [](const Span& zone, const Span& span) {
    return make_anomaly(span.end, zone.begin,
                        fmt::format("a get returned value {} after {}", zone.value, describe_span(span)));
  };
  for (std::size_t index = 1; index < zones.size(); ++index) {
    if (zones[index].end < zones[index - 1].begin) return make_stale_read(zones[index - 1], zones[index]);
  }
  const auto find_zone = [&](Point point) -> const Span* {
    const auto zone = std::ranges::upper_bound(zones, point, {}, &Span::begin);
    return zone != zones.end() && zone->end < point ? &*zone : nullptr;
  };
  for (Span& span : spans) {
    const Span* begin_zone = find_zone(span.begin);
    const Span* end_zone = find_zone(span.end);
    if (begin_zone != nullptr && begin_zone == end_zone) return make_stale_read(*begin_zone, span);
    if (begin_zone != nullptr) span.begin = begin_zone->begin;
    if (end_zone != nullptr) span.end = end_zone->end;
  }
  return std::nullopt;
}

std::optional<Anomaly> match_deletes(const std::vector<Span>& zones, const std::vector<Span>& spans, bool present) {
  enum class Phase : std::uint8_t { kBegin, kEnd, kZone };
  std::vector<std::tuple<Point, Phase, std::size_t>> events;
  for (std::size_t index = 0; index < spans.size(); ++index) {
    events.emplace_back(spans[index].begin, Phase::kBegin, index);
    events.emplace_back(spans[index].end, Phase::kEnd, index);
  }
  for (const Span& zone : zones) events.emplace_back(zone.end, Phase::kZone, 0);
  std::ranges::sort(events);

  std::vector<bool> applied(spans.size());
  std::vector<std::size_t> waiting;  // Gets while the key is present, and puts while it is absent.
  using Deadline = std::pair<Point, std::size_t>;
  std::priority_queue<Deadline, std::vector<Deadline>, std::greater<>> deletes;
  const auto set_present = [&](bool new_present) {
    if (new_present == present) return;
    present = new_present;
    for (const std::size_t index : waiting) applied[index] = true;
    waiting.clear();
  };
  const auto apply_first_delete = [&] {
    applied[deletes.top().second] = true;
    deletes.pop();
    set_present(true);  // Waiting puts go just before the delete, which hides them.
    set_present(false);
  };

  for (const auto& [point, phase, index] : events) {
    if (phase == Phase::kZone) {
      set_present(true);
      continue;
    }
    const Span& span = spans[index];
    if (phase == Phase::kBegin) {
      if (span.kind == Kind::kDelete) {
        deletes.emplace(span.end, index);
      } else if (present == (span.kind == Kind::kPut)) {
        applied[index] = true;
      } else {
        waiting.push_back(index);
      }
    } else if (!applied[index]) {
      if (span.kind == Kind::kPut) {
        set_present(true);
      } else if (deletes.empty()) {
        return make_anomaly(span.begin, span.end, "a get found nothing, but no delete can follow the last put");
      } else {
        apply_first_delete();
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<Anomaly> find_linearizability_anomaly(std::span<const Attempt> attempts, ValueId initial_value) {
  std::vector<Span> spans;
  if (auto anomaly = collect_spans(attempts, initial_value, spans)) return anomaly;

  const auto is_zone = [](const Span& span) { return span.end < span.begin; };
  std::vector<Span> zones;
  std::ranges::copy_if(spans, std::back_inserter(zones), is_zone);
  std::erase_if(spans, is_zone);
  std::ranges::sort(zones, {}, &Span::end);
  if (auto anomaly = exclude_zones(zones, spans)) return anomaly;

  if (std::ranges::count(spans, Kind::kMissingGet, &Span::kind) == 0) return std::nullopt;
  return match_deletes(zones, spans, initial_value != kNoValue);
}

}  // namespace tierq::check
