// The lease on a bucket of docs/developers/s3-format.md, with one PUT, one DeleteBucket, and the node in which the PUT's commit quorum meets the
// last listing's quorum. The clocks of the PUT's gateway and of the node may stand still in any tick. The deleter's clock runs.
//
// The PUT and the DeleteBucket are never both acknowledged.
//
// check: -DLEASE=3
// planted-bug: -DLEASE=3 -DNO_REVOCATION
// planted-bug: -DLEASE=3 -DNO_CLOCK_COMPARISON

byte deleter_clock, gateway_clock, node_clock;
byte revocation_expiry;  // On the node's clock.
bool is_marked, is_deleted, is_stored, is_acknowledged;

active proctype clocks() {
  do
  :: atomic {
       deleter_clock < 4 * LEASE -> deleter_clock++;
       if :: gateway_clock++ :: skip fi;
       if :: node_clock++ :: skip fi
     }
  od
}

active proctype writer() {
  byte lease_start, node_sample;
  bool is_void;
  atomic { !is_marked && !is_deleted -> lease_start = gateway_clock; node_sample = node_clock }
  atomic {
    is_stored = true;
#ifndef NO_CLOCK_COMPARISON
    is_void = node_clock - node_sample > gateway_clock - lease_start;
#endif
#ifndef NO_REVOCATION
    is_void = is_void || node_clock < revocation_expiry;
#endif
  }
  atomic {
    if
    :: !is_void && gateway_clock < lease_start + LEASE -> is_acknowledged = true
    :: else -> is_marked = false; is_acknowledged = !is_deleted
    fi;
    assert(!(is_acknowledged && is_deleted))
  }
}

active proctype deleter() {
  byte mark_time;
  atomic { is_marked = true; mark_time = deleter_clock }
  atomic { deleter_clock >= mark_time + LEASE && !is_stored -> revocation_expiry = node_clock + LEASE }
  atomic { is_marked -> is_deleted = true; assert(!is_acknowledged) }
}
