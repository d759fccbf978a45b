// The usage ledger of docs/developers/control-plane.md, for one tenant and three groups. A write stores one byte. Groups fail and return at
// any time, and lose their change logs when they do. The ledger is durable, so a change of its keeper is no event here.
//
// After each measurement, the total differs from the stored bytes only by the *unmeasured* bytes of the frozen entries: what their
// groups took between their last measurement and their failure. A gateway accepts at most LAG writes on one ledger. So the tenant
// passes its quota by less than LAG, plus LAG for each entry that is frozen at once, however often groups fail and return.
//
// check: -DQUOTA=2 -DLAG=2
// planted-bug: -DQUOTA=2 -DLAG=2 -DNO_CHANGE_LOG
// planted-bug: -DQUOTA=2 -DLAG=2 -DSINGLE_ENTRY
// planted-bug: -DQUOTA=2 -DLAG=2 -DVOLATILE_LEDGER
// planted-bug: -DQUOTA=2 -DLAG=2 -DNO_MAX_AGE

#define GROUPS 3
#define COUNTED GROUPS  // In place of the index of a frozen entry.

short stored_bytes[GROUPS];
short logged_change[GROUPS];  // Since the last measurement.
short lost_change[GROUPS];    // The part of the change that a failure has removed from the log.
bool is_down[GROUPS];
short stored_total;

// The ledger.
short total;
byte entry_index[GROUPS] = COUNTED;
short frozen_bytes[GROUPS];

short unmeasured_bytes[GROUPS];  // By entry. Only the assertions read it.
byte operation_count;            // Since the last measurement. It stands for the ledger's age.

hidden short g, e, previous_counted, continuing_bytes, returned_bytes, lost_bytes, error;
hidden byte new_entry, remaining_count, has_new_entry;

inline change_bytes(group, change) {
  stored_bytes[group] = stored_bytes[group] + change;
  logged_change[group] = logged_change[group] + change;
  stored_total = stored_total + change;
  operation_count++
}

#ifdef NO_CHANGE_LOG
#define PREVIOUS_BYTES(group) stored_bytes[group]
#else
#define PREVIOUS_BYTES(group) (stored_bytes[group] - logged_change[group])
#endif

inline measure_usage() {
  previous_counted = total; continuing_bytes = 0; lost_bytes = 0; has_new_entry = false; new_entry = 0;
  for (g : 0 .. GROUPS - 1) {
    previous_counted = previous_counted - frozen_bytes[g];
    if
    :: entry_index[g] == COUNTED ->
      lost_bytes = lost_bytes + lost_change[g];
      if :: is_down[g] -> has_new_entry = true :: else -> continuing_bytes = continuing_bytes + PREVIOUS_BYTES(g) fi
    :: else
    fi
  }

  // The groups that have returned leave their entries.
  for (e : 0 .. GROUPS - 1) {
    remaining_count = 0; returned_bytes = 0;
    for (g : 0 .. GROUPS - 1) {
      if
      :: entry_index[g] == e && is_down[g] -> remaining_count++
      :: entry_index[g] == e && !is_down[g] -> returned_bytes = returned_bytes + PREVIOUS_BYTES(g); entry_index[g] = COUNTED
      :: else
      fi
    }
    if
    :: remaining_count == 0 -> frozen_bytes[e] = 0; unmeasured_bytes[e] = 0; new_entry = e
    :: else -> frozen_bytes[e] = frozen_bytes[e] - returned_bytes
    fi
  }

  // The groups that are missing for the first time held the rest of the previous total.
#ifdef SINGLE_ENTRY
  new_entry = 0;
#endif
  if
  :: has_new_entry ->
    frozen_bytes[new_entry] = frozen_bytes[new_entry] + previous_counted - continuing_bytes;
    unmeasured_bytes[new_entry] = unmeasured_bytes[new_entry] + lost_bytes
  :: else
  fi;

  total = 0; error = 0; operation_count = 0;
  for (g : 0 .. GROUPS - 1) {
    if :: is_down[g] && entry_index[g] == COUNTED -> entry_index[g] = new_entry :: else fi;
    total = total + frozen_bytes[g] + (is_down[g] -> 0 : stored_bytes[g]);
    error = error + unmeasured_bytes[g];
    assert(unmeasured_bytes[g] <= LAG && unmeasured_bytes[g] >= -LAG);
    logged_change[g] = 0; lost_change[g] = 0
  }
  assert(total + error == stored_total)
}

#ifdef NO_MAX_AGE
#define IS_RECENT true
#else
#define IS_RECENT (operation_count < LAG)
#endif

// A gateway does not write to a frozen group. A delete there only leaves the total too high, and is not modeled.
#define IS_COUNTED (!is_down[_pid] && entry_index[_pid] == COUNTED)

active [GROUPS] proctype group() {
  do
  :: d_step {
       IS_COUNTED && IS_RECENT && total < QUOTA ->
       change_bytes(_pid, 1);
       assert(stored_total < QUOTA + GROUPS * LAG)
     }
  :: d_step { IS_COUNTED && operation_count < LAG && stored_bytes[_pid] > 0 -> change_bytes(_pid, -1) }
  :: d_step {
       !is_down[_pid] ->
       is_down[_pid] = true; lost_change[_pid] = lost_change[_pid] + logged_change[_pid]; logged_change[_pid] = 0
     }
  :: is_down[_pid] = false
  od
}

active proctype keeper() {
  do
  :: d_step { !is_down[0] || !is_down[1] || !is_down[2] -> measure_usage() }
#ifdef VOLATILE_LEDGER
  :: d_step { total = 0; for (g : 0 .. GROUPS - 1) { frozen_bytes[g] = 0 }; operation_count = LAG }
#endif
  od
}
