// The credit of docs/developers/s3-format.md, for an upload with one part of one byte. Any request may close the upload, with or without a
// credit, and a client may replace the tombstone. Collectors may stop at any step. The part is never subtracted twice, nor after its deletion.
// collection_entry.pml covers the races among the writers of the entry, so they are atomic here.
//
// check: -DCOLLECTORS=2
// planted-bug: -DCOLLECTORS=1 -DPLAIN_DELETE
// planted-bug: -DCOLLECTORS=1 -DEARLY_CLEARING

bool is_referenced = true, has_part = true;
bit credit, entry;

active [2] proctype request() {
  bool has_seen_reference = is_referenced;
  if
#ifdef PLAIN_DELETE
  :: atomic { has_seen_reference -> is_referenced = false; credit = 1 }
#else
  :: atomic { has_seen_reference && is_referenced -> is_referenced = false; credit = 1 }
#endif
  :: atomic { is_referenced = false; credit = 0 }
  fi
}

active [COLLECTORS] proctype collector() {
#ifdef EARLY_CLEARING
  credit = 0;
  !is_referenced;
#else
  !is_referenced;
  credit = 0;
#endif
  entry = has_part;
  atomic { entry = 0; has_part = false }
}

active proctype node() { assert(credit + entry <= has_part) }
