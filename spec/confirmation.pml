// A write's two rounds, the loss of power at any moment, the rollback of any number of volumes to their state before the
// write, and the gateway's replay (docs/developers/protocol.md, "Write" and "Rolled-back volumes"). Members are interchangeable, so
// the model counts them by state. The record is outdated when they start again, which is the worst case.
//
// check: -DMEMBERS=9
//
// planted-bug: -DONE_ROUND
// planted-bug: -DCONFIRM_FIVE
// planted-bug: -DCONFIRM_BEFORE_QUORUM
// planted-bug: -DNO_REPLAY
// planted-bug: -DREAD_DURING_REPLAY

#ifndef MEMBERS
#define MEMBERS 9
#endif
#define READ_QUORUM 5
#define COMMIT_QUORUM 7
#define MAX_FAULTS 2

#if defined(ONE_ROUND)
#define CAN_ACKNOWLEDGE (unconfirmed_count + confirmed_count >= COMMIT_QUORUM)
#elif defined(CONFIRM_FIVE)
#define CAN_ACKNOWLEDGE (confirmed_count >= READ_QUORUM)
#else
#define CAN_ACKNOWLEDGE (confirmed_count >= COMMIT_QUORUM)
#endif
#ifdef CONFIRM_BEFORE_QUORUM
#define CAN_CONFIRM true
#else
#define CAN_CONFIRM (unconfirmed_count + confirmed_count >= COMMIT_QUORUM)
#endif

// The members by the durable state of their volumes.
byte lacking_count = MEMBERS, unconfirmed_count, confirmed_count;
byte rolled_back_count;
bool was_committed, is_acknowledged, is_gateway_running = true;

// Which of the members that have the record, among `answer_count`, make a read or a merge keep it.
byte answered_unconfirmed_count, answered_confirmed_count, answer_count;
#define IS_KEPT (answered_confirmed_count > 0 || answered_unconfirmed_count > MAX_FAULTS)

inline collect_answers() {
  answer_count = 0; answered_unconfirmed_count = 0; answered_confirmed_count = 0;
  do
  :: answered_confirmed_count < confirmed_count -> answered_confirmed_count++; answer_count++
  :: answered_unconfirmed_count < unconfirmed_count -> answered_unconfirmed_count++; answer_count++
  :: answer_count - answered_confirmed_count - answered_unconfirmed_count < lacking_count -> answer_count++
  :: answer_count >= READ_QUORUM -> break
  od
}

active proctype check_write() {
  do
  :: atomic { lacking_count > 0 -> lacking_count--; unconfirmed_count++ }
  :: atomic { CAN_CONFIRM && unconfirmed_count > 0 -> unconfirmed_count--; confirmed_count++ }
  :: atomic { CAN_CONFIRM && lacking_count > 0 -> lacking_count--; confirmed_count++ }
  :: CAN_ACKNOWLEDGE -> is_acknowledged = true
  :: break
  od;
  was_committed = unconfirmed_count + confirmed_count >= COMMIT_QUORUM;
  // A record that is never abandoned has had a commit quorum, so repair and collection know of it.
  assert(confirmed_count == 0 || was_committed);

  do
  :: atomic { unconfirmed_count > 0 -> unconfirmed_count--; lacking_count++; rolled_back_count++ }
  :: atomic { confirmed_count > 0 -> confirmed_count--; lacking_count++; rolled_back_count++ }
  :: is_gateway_running = false
  :: break
  od;

  // Any 3 members with current volumes include one whose answer keeps an acknowledged record.
  if
  :: is_acknowledged && MEMBERS - rolled_back_count > MEMBERS - COMMIT_QUORUM -> assert(confirmed_count > 0)
  :: else
  fi;

  // The gateway commits its record again, and reads once a read quorum has it.
#ifndef NO_REPLAY
  if
  :: is_acknowledged && is_gateway_running && rolled_back_count > MAX_FAULTS ->
     do
     :: atomic { lacking_count > 0 -> lacking_count--; confirmed_count++ }
     :: atomic { unconfirmed_count > 0 -> unconfirmed_count--; confirmed_count++ }
#ifdef READ_DURING_REPLAY
     :: break
#endif
     :: confirmed_count >= READ_QUORUM -> break
     od
  :: else
  fi;
#endif
  atomic { collect_answers() };
  assert(!is_acknowledged || !is_gateway_running || IS_KEPT)
}
