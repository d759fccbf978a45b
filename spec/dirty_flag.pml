// The dirty flags of docs/developers/s3-format.md, for an object with one part of one byte, which a request replaces. The object, its collection entry
// and its part are in three groups, which fail and return at any time. The gateway may stop at any step, and the nodes then offer the flag to another.
// A measurement keeps what the ledger had of each failed group, so it can miss any of that group's last writes.
//
// A ledger that has counted the replacement and still counts the part has a flag. Gateways answer 507 despite one only while no group is frozen.
//
// check: -DGROUPS=3
// planted-bug: -DGROUPS=3 -DFLAG_IN_OTHER_GROUP
// planted-bug: -DGROUPS=3 -DEARLY_REMOVAL
// planted-bug: -DGROUPS=3 -DUNFLAGGED_DELETION

#define OBJECT 0
#define ENTRY 1
#define PART 2

#ifdef FLAG_IN_OTHER_GROUP
#define REQUEST_FLAG ENTRY
#else
#define REQUEST_FLAG OBJECT
#endif

bool is_down[GROUPS];
bit is_changed[GROUPS];  // The object is replaced, the entry subtracts the part, or the part is deleted.
bit has_flag[GROUPS];

bit counted_change[GROUPS], counted_flag[GROUPS];  // The ledger.
bool is_counted;                                   // A ledger without frozen groups has every write so far.
hidden byte g;

#define write(group, assignment) atomic { !is_down[group] -> assignment; is_counted = false }

#ifdef EARLY_REMOVAL
#define MAY_REMOVE true
#else
#define MAY_REMOVE is_counted
#endif

// A step that does not run stands for a stopped gateway, and the next one for its successor.
active proctype gateway() {
  write(REQUEST_FLAG, has_flag[REQUEST_FLAG] = 1);
  write(OBJECT, is_changed[OBJECT] = 1);
  write(ENTRY, is_changed[ENTRY] = 1);
  MAY_REMOVE;
  write(REQUEST_FLAG, has_flag[REQUEST_FLAG] = 0);

#ifndef UNFLAGGED_DELETION
  write(ENTRY, has_flag[ENTRY] = 1);
#endif
  write(ENTRY, is_changed[ENTRY] = 0);
  write(PART, is_changed[PART] = 1);
  MAY_REMOVE;
  write(ENTRY, has_flag[ENTRY] = 0)
}

active [GROUPS] proctype group() {
  do
  :: is_down[_pid - 1] = !is_down[_pid - 1]
  od
}

active proctype keeper() {
  do
  :: d_step {
       for (g : 0 .. GROUPS - 1) {
         if :: !is_down[g] -> counted_change[g] = is_changed[g]; counted_flag[g] = has_flag[g] :: else fi
       }
       is_counted = is_counted || !is_down[OBJECT] && !is_down[ENTRY] && !is_down[PART];
       assert(!counted_change[OBJECT] || counted_change[ENTRY] || counted_change[PART] || counted_flag[OBJECT] || counted_flag[ENTRY])
     }
  od
}
