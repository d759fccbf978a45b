// The escrow of docs/developers/failures.md, for one tenant and two groups. A write stores one byte, and a ledger has no lag. While the groups are
// separated, each has its own ledger, in which the other is frozen. A separation stands for a partition, or for groups that run in turn.
//
// The tenant never passes its quota, and gets 507 only at it.
//
// check: -DQUOTA=6
// planted-bug: -DQUOTA=6 -DNO_SHARE
// planted-bug: -DQUOTA=6 -DNO_TOTAL
// planted-bug: -DQUOTA=6 -DFROZEN_REFUSAL

#define GROUPS 2

byte stored_bytes[GROUPS];
byte frozen_bytes[GROUPS];  // In the other group's ledger.
bool is_separated;

#define STORED_TOTAL (stored_bytes[0] + stored_bytes[1])
#define LEDGER_TOTAL (is_separated -> stored_bytes[_pid] + frozen_bytes[1 - _pid] : STORED_TOTAL)

#ifdef NO_SHARE
#define FITS_SHARE true
#else
#define FITS_SHARE (!is_separated || stored_bytes[_pid] * GROUPS < QUOTA)
#endif

#ifdef NO_TOTAL
#define FITS_TOTAL (is_separated || STORED_TOTAL < QUOTA)
#else
#define FITS_TOTAL (LEDGER_TOTAL < QUOTA)
#endif

#ifdef FROZEN_REFUSAL
#define IS_CERTAIN true
#else
#define IS_CERTAIN (!is_separated)
#endif

active [GROUPS] proctype group() {
  do
  :: d_step { FITS_TOTAL && FITS_SHARE -> stored_bytes[_pid]++; assert(STORED_TOTAL <= QUOTA) }
  :: d_step { !FITS_TOTAL && IS_CERTAIN -> assert(STORED_TOTAL >= QUOTA) }
  :: d_step { stored_bytes[_pid] > 0 -> stored_bytes[_pid]-- }
  od
}

active proctype network() {
  do
  :: d_step { is_separated = !is_separated; frozen_bytes[0] = stored_bytes[0]; frozen_bytes[1] = stored_bytes[1] }
  od
}
