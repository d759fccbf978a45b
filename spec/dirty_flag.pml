// The dirty flags of docs/developers/s3-format.md, for an object with one part of one byte, which a request replaces. The object, its collection entry
// and its part are in three groups, which a measurement reads in any order. The gateway may stop at any step, and the nodes then offer the flag to another.
// The delay before a flag's removal outlasts a measurement. A ledger with frozen groups causes no 507, and is not modeled.
//
// A ledger that has counted the replacement and still counts the part has a flag.
//
// check: -DGROUPS=3
// planted-bug: -DGROUPS=3 -DFLAG_IN_OTHER_GROUP
// planted-bug: -DGROUPS=3 -DEARLY_REMOVAL
// planted-bug: -DGROUPS=3 -DUNFLAGGED_DELETION

#define OBJECT 0
#define ENTRY 1
#define PART 2

#ifdef FLAG_IN_OTHER_GROUP
#define REQUEST_FLAG PART
#else
#define REQUEST_FLAG OBJECT
#endif

bit is_changed[GROUPS];  // The object is replaced, the entry subtracts the part, or the part is deleted.
bit has_flag[GROUPS];

bit is_read[GROUPS], counted_change[GROUPS], counted_flag[GROUPS];  // The measurement in progress.

#define IS_IDLE (!is_read[OBJECT] && !is_read[ENTRY] && !is_read[PART])

#ifdef EARLY_REMOVAL
#define MAY_REMOVE true
#else
#define MAY_REMOVE IS_IDLE
#endif

// A step that does not run stands for a stopped gateway, and the next one for its successor.
active proctype gateway() {
  has_flag[REQUEST_FLAG] = 1;
  is_changed[OBJECT] = 1;
  is_changed[ENTRY] = 1;
  MAY_REMOVE;
  has_flag[REQUEST_FLAG] = 0;

  IS_IDLE;  // The delay for reads in progress.
#ifndef UNFLAGGED_DELETION
  has_flag[ENTRY] = 1;
#endif
  is_changed[ENTRY] = 0;
  is_changed[PART] = 1;
  MAY_REMOVE;
  has_flag[ENTRY] = 0
}

#define read_group(group) d_step { !is_read[group] -> is_read[group] = 1; counted_change[group] = is_changed[group]; counted_flag[group] = has_flag[group] }

active proctype keeper() {
  do
  :: read_group(OBJECT)
  :: read_group(ENTRY)
  :: read_group(PART)
  :: d_step {
       is_read[OBJECT] && is_read[ENTRY] && is_read[PART] ->
       assert(!counted_change[OBJECT] || counted_change[ENTRY] || counted_change[PART] ||
              counted_flag[OBJECT] || counted_flag[ENTRY] || counted_flag[PART]);
       is_read[OBJECT] = 0; is_read[ENTRY] = 0; is_read[PART] = 0
     }
  od
}
