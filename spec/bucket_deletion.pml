// The `d` key of docs/developers/s3-format.md, with three DeleteBucket requests, a write that cancels one, a CreateBucket and the collector:
// while the name is unused, the key names the bucket that was deleted last. A process may stop at any step, and may be
// arbitrarily late. A plain write ranks by its start, and a conditional delete directly after the record that it has read.
//
// check: -DDELETERS=3
// planted-bug: -DDELETERS=3 -DRECORD_AFTER_DELETION
// planted-bug: -DDELETERS=3 -DNO_SECOND_READ
// planted-bug: -DDELETERS=3 -DREMOVE_WHILE_MARKED

byte bucket = 1;  // Its creation time, or 0 while the name is unused.
byte bucket_version;
bool is_marked;
byte deletion;  // The creation time in the `d` key, or 0.
byte deletion_version, allocated_version;
byte last_deleted;

inline check_evidence() { assert(bucket != 0 || deletion == last_deleted) }

active [DELETERS] proctype deleter() {
  byte creation_time, mark, version;
  atomic {
    bucket != 0 -> creation_time = bucket;
    if :: !is_marked -> is_marked = true; bucket_version++ :: else fi;
    mark = bucket_version
  }
#ifndef RECORD_AFTER_DELETION
  atomic { allocated_version++; version = allocated_version }
#ifndef NO_SECOND_READ
  bucket_version == mark;
#endif
  atomic { if :: version > deletion_version -> deletion = creation_time; deletion_version = version :: else fi; check_evidence() }
#endif
  atomic { bucket_version == mark -> bucket = 0; is_marked = false; bucket_version++; last_deleted = creation_time; check_evidence() }
}

active proctype writer() { atomic { is_marked -> is_marked = false; bucket_version++ } }

inline remove_deletion() { atomic { if :: deletion_version == seen_version -> deletion = 0 :: else fi; check_evidence() } }

// The writer, a deleter that has a conflict and the collector all take these steps.
active [2] proctype remover() {
  byte seen_deletion, seen_version;
  atomic { deletion != 0 -> seen_deletion = deletion; seen_version = deletion_version }
#ifdef REMOVE_WHILE_MARKED
  bucket == seen_deletion;
#else
  bucket == seen_deletion && !is_marked;
#endif
  remove_deletion()
}

active proctype creator() {
  byte seen_version;
  atomic { bucket == 0 -> seen_version = deletion_version }
  atomic { bucket = 2; bucket_version++ }
  remove_deletion()
}
