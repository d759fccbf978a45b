// The escrow of docs/developers/failures.md with three groups, for one tenant. A write stores one byte, and a ledger has no lag. While the groups are
// separated, each has its own ledger, in which the two others are frozen. Its share is then of the quota less their bytes.
//
// The tenant never passes its quota.
//
// check: -DQUOTA=9
// planted-bug: -DQUOTA=9 -DSHARE_OF_WHOLE_QUOTA

#define GROUPS 3

byte stored_bytes[GROUPS];
byte frozen_bytes[GROUPS];  // In the other groups' ledgers.
bool is_separated;

#define STORED_TOTAL (stored_bytes[0] + stored_bytes[1] + stored_bytes[2])
#define FROZEN_TOTAL (frozen_bytes[0] + frozen_bytes[1] + frozen_bytes[2] - frozen_bytes[_pid])

#ifdef SHARE_OF_WHOLE_QUOTA
#define FITS_ESCROW (stored_bytes[_pid] + FROZEN_TOTAL < QUOTA && (stored_bytes[_pid] + 1) * GROUPS <= QUOTA)
#else
#define FITS_ESCROW ((stored_bytes[_pid] + 1) * GROUPS <= QUOTA - FROZEN_TOTAL)
#endif

active [GROUPS] proctype group() {
  do
  :: d_step { (is_separated -> FITS_ESCROW : STORED_TOTAL < QUOTA) -> stored_bytes[_pid]++; assert(STORED_TOTAL <= QUOTA) }
  :: d_step { stored_bytes[_pid] > 0 -> stored_bytes[_pid]-- }
  od
}

active proctype network() {
  do
  :: d_step {
       is_separated = !is_separated;
       frozen_bytes[0] = stored_bytes[0]; frozen_bytes[1] = stored_bytes[1]; frozen_bytes[2] = stored_bytes[2]
     }
  od
}
