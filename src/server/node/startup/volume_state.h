#pragma once

#include "base/random.h"
#include "runtime/storage.h"
#include "storage/store/node_metadata.h"

// What the index stores about replaced and detached volumes, and the refusals that a start shares with `tierq disk`.
namespace tierq {

// A detached disk counts as failed, and its volume is not opened.
bool is_disk_detached(Storage& storage, std::uint8_t disk_index);
void stage_disk_detachment(WriteBatch& batch, std::uint8_t disk_index, bool is_detached);

// The `DiskInfo::replacement_tag` of the first disk. Every other disk gets a new store id when it is replaced.
std::uint32_t load_replacement_tag(Storage& storage);

// Gives a disk whose volume is replaced a new store id. The caller stages `metadata`.
//
// The controllers recognize the node by the store id of its first disk or of a working one. So without
// `has_other_store_id`, the first disk keeps its id and gets a new tag, and an inventory of all groups finds that its
// shards are missing.
void stage_disk_replacement(WriteBatch& batch, NodeMetadata& metadata, std::uint8_t disk_index, bool has_other_store_id,
                            Random& random);

Status make_volume_refusal(const Volume& volume, std::uint8_t disk_index, std::string_view cause);

// Causes for `make_volume_refusal`.
std::string describe_missing_marker();
std::string describe_hole_failure(const Status& hole_status);  // Takes an error of `Volume::check_hole_punching`.

}  // namespace tierq
