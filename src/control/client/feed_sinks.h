#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "control/client/feed.h"
#include "control/client/tenant_table.h"
#include "control/placement/map_delta.h"

// The plain values of the two feeds, for readers that need no notice of what has changed.
namespace tierq {

struct MapSink final : FeedSink {
  bool apply_delta(std::string_view encoded) override {
    const std::optional<MapDelta> delta = wire::decode<MapDelta>(encoded);
    return delta && tierq::apply_delta(map, *delta);
  }

  bool apply_snapshot(std::string_view snapshot) override {
    std::optional<ClusterMap> decoded = decode_map(snapshot);
    if (decoded) map = std::move(*decoded);
    return decoded.has_value();
  }

  [[nodiscard]] std::uint64_t get_common_version() const override { return map.tombstone_epoch; }

  ClusterMap map;
};

struct TenantSink final : FeedSink {
  bool apply_delta(std::string_view encoded) override {
    const std::optional<TenantDelta> delta = wire::decode<TenantDelta>(encoded);
    if (delta) table.apply_delta(*delta);
    return delta.has_value();
  }

  bool apply_snapshot(std::string_view snapshot) override {
    const std::optional<TenantDelta> delta = wire::decode<TenantDelta>(snapshot);
    if (!delta) return false;
    table = {};
    table.apply_delta(*delta);
    return true;
  }

  TenantTable table;
};

}  // namespace tierq
