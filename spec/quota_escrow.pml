// The escrow of docs/developers/failures.md, for one tenant and two groups. A write stores one byte, and a ledger has no lag. While the groups are
// separated, each has its own ledger, in which the other is frozen. A separation stands for a partition, or for groups that run in turn.
//
// The tenant never passes its quota, and gets 507 only at it. While its total is below a share, no write is refused.
// With GARBAGE, group 0 holds that many bytes of replaced parts, which an entry in group 1 subtracts.
//
// check: -DQUOTA=6
// check: -DQUOTA=6 -DGARBAGE=4
// planted-bug: -DQUOTA=6 -DGARBAGE=4 -DIGNORE_FROZEN_NEGATIVE
// planted-bug: -DQUOTA=6 -DGARBAGE=4 -DSPEND_OWN_NEGATIVE
// planted-bug: -DQUOTA=6 -DNO_SHARE
// planted-bug: -DQUOTA=6 -DNO_TOTAL
// planted-bug: -DQUOTA=6 -DFROZEN_REFUSAL

#define GROUPS 2

#ifndef GARBAGE
#define GARBAGE 0
#endif

byte stored_bytes[GROUPS];  // Without the garbage.
short frozen_bytes[GROUPS];  // In the other group's ledger.
bool is_separated;

#define STORED_TOTAL (stored_bytes[0] + stored_bytes[1])
#define LEDGER_TOTAL (is_separated -> COUNTED(_pid) + frozen_bytes[1 - _pid] : STORED_TOTAL)
#define COUNTED(group) (stored_bytes[group] + (group == 0 -> GARBAGE : 0 - GARBAGE))
#define NEGATIVE(group) (frozen_bytes[group] < 0 -> frozen_bytes[group] : 0)

#if defined(IGNORE_FROZEN_NEGATIVE)
#define ESCROW_BYTES COUNTED(_pid)
#elif defined(SPEND_OWN_NEGATIVE)
#define ESCROW_BYTES (COUNTED(_pid) + NEGATIVE(1 - _pid))
#else
#define ESCROW_BYTES (COUNTED(_pid) + NEGATIVE(1 - _pid) - NEGATIVE(_pid))
#endif

#ifdef NO_SHARE
#define FITS_SHARE true
#else
#define FITS_SHARE (!is_separated || ESCROW_BYTES * GROUPS < QUOTA)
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
  :: d_step { LEDGER_TOTAL * GROUPS < QUOTA -> assert(FITS_SHARE) }
  :: d_step { stored_bytes[_pid] > 0 -> stored_bytes[_pid]-- }
  od
}

active proctype network() {
  do
  :: d_step { is_separated = !is_separated; frozen_bytes[0] = COUNTED(0); frozen_bytes[1] = COUNTED(1) }
  od
}
