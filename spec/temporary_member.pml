// One group through the outage of a zone (docs/developers/protocol.md, "Temporary members"), with the product's quorums. Nodes 0
// to 8 are its members, and the zone of a node is its number modulo 3. Zone 0 stops, and its nodes return one by one or
// are given up. Any voter may crash meanwhile. One object is older than the outage, and one is written at any time.
// register.pml covers the replacement of a member itself, which a temporary one does not change.
//
// check:
//
// planted-bug: -DNO_TEMPORARY_MEMBER
// planted-bug: -DMERGE_NEEDS_READ_QUORUM
// planted-bug: -DNO_LAST_VOTE
// planted-bug: -DRETURNS_WITHOUT_CATCHING_UP
// planted-bug: -DTEMPORARY_MEMBER_REBUILDS
// planted-bug: -DCOUNTS_AS_COMPLETE
// planted-bug: -DSTAYS_TEMPORARY
// planted-bug: -DSIX_VOTES_SUFFICE
// planted-bug: -DEIGHT_SHARDS_SUFFICE

#define MEMBERS 9
#define READ_QUORUM 5
#define DATA_SHARDS 6
#define MAX_FAULTS 2
#ifdef SIX_VOTES_SUFFICE
#define COMMIT_QUORUM 6
#else
#define COMMIT_QUORUM 7
#endif

// Sets of nodes are bit masks. Node 10 is the only one that can take slot 0, and node 11 the only substitute.
#define BIT(node) (1 << (node))
#define HAS(set, node) (((set) >> (node)) & 1)
#define TEMPORARY 10
#define SUBSTITUTE 11
#define ZONE(zone) (585 << (zone))
#define COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5) + HAS(set, 6) + HAS(set, 7) + \
   HAS(set, 8) + HAS(set, TEMPORARY) + HAS(set, SUBSTITUTE))

short up = 511 | BIT(TEMPORARY) | BIT(SUBSTITUTE);
short members = 511;
short synced = 511;  // The members that have caught up in their process and membership interval.
byte holder = 0;     // Of slot 0.
bool is_temporary;
bool is_joining;  // `holder` has never caught up.
bool has_outage_begun, is_given_up, has_crashed;

short old_shards = BIT(0);  // The nodes with shard 0 of the older object.
short new_shards;           // The nodes with a shard of the other, each a different one.
short new_records;
bool is_acknowledged;

// A joining member gives the last vote of a commit.
#ifdef NO_LAST_VOTE
#define VOTERS (synced & up)
#else
#define VOTERS ((synced | (is_joining -> BIT(holder) : 0)) & up)
#endif

// The sources from which a joining member catches up. catch_up.pml has the rules for restarted ones.
#ifdef MERGE_NEEDS_READ_QUORUM
#define MERGE_QUORUM READ_QUORUM
#else
#define MERGE_QUORUM (READ_QUORUM - 1)
#endif
#define OTHER_VOTER_COUNT COUNT(synced & up & ~BIT(holder))
#define WRITABLE ((members & up) | (COUNT(members & up) < MEMBERS -> BIT(SUBSTITUTE) : 0))

#ifdef COUNTS_AS_COMPLETE
#define HOLDER_HAS_OLD_SHARD (HAS(old_shards, holder) || (is_temporary && HAS(synced, holder)))
#else
#define HOLDER_HAS_OLD_SHARD HAS(old_shards, holder)
#endif

#ifdef TEMPORARY_MEMBER_REBUILDS
#define MAY_REBUILD true
#else
#define MAY_REBUILD (!is_temporary)
#endif

// The new holder starts a membership interval, without records.
inline assign_slot(node) {
  members = (members & ~BIT(holder)) | BIT(node);
  synced = synced & ~BIT(holder);
  new_records = new_records & ~BIT(node);
  is_joining = true;
  holder = node
}

// Drops members from `set` until `count` remain, in every possible way. `node` is scratch.
inline choose_subset(set, count) {
  do
  :: COUNT(set) > count && HAS(set, node) -> set = set & ~BIT(node)
  :: COUNT(set) > count && COUNT(set & (BIT(node + 1) - 1)) <= count -> node++
  :: COUNT(set) == count -> break
  od;
  node = 0
}

active proctype run_group() {
  byte node;
  short set;
  do
  :: atomic { !has_outage_begun -> has_outage_begun = true; up = up & ~ZONE(0); synced = synced & ~ZONE(0) }
  :: atomic { !HAS(up, 0) && !is_given_up -> up = up | BIT(0) }
  :: atomic { !HAS(up, 3) -> up = up | BIT(3) }
  :: atomic { !HAS(up, 6) -> up = up | BIT(6) }
  :: atomic { has_outage_begun && !has_crashed ->
       has_crashed = true;
       if
       :: synced = synced & ~BIT(1)
       :: synced = synced & ~BIT(holder)
       fi }

  // The leader. It learns of a return late, so it may appoint a member after it.
#ifndef NO_TEMPORARY_MEMBER
  :: atomic { has_outage_begun && holder == 0 && !HAS(synced, 0) && OTHER_VOTER_COUNT >= READ_QUORUM &&
              COUNT(synced) < COMMIT_QUORUM ->
       assign_slot(TEMPORARY);
       is_temporary = !is_given_up }
#endif
  :: atomic { is_temporary && HAS(up, 0) && OTHER_VOTER_COUNT == MEMBERS - 1 ->
       assign_slot(0);
#ifdef RETURNS_WITHOUT_CATCHING_UP
       synced = synced | BIT(0);
       is_joining = false;
#endif
       is_temporary = false }
  :: atomic { !HAS(up, 0) && holder != 0 && !is_given_up ->
       is_given_up = true;
#ifndef STAYS_TEMPORARY
       is_temporary = false
#endif
     }

  // A member catches up.
  :: atomic { (members & up & ~synced) != 0 && COUNT(synced & up) >= MERGE_QUORUM ->
       set = synced & up;
       choose_subset(set, MERGE_QUORUM);
       do
       :: !HAS(members & up & ~synced, node) -> node++
       :: HAS(members & up & ~synced, node) -> break
       od;
       new_records = new_records | ((new_records & set) != 0 -> BIT(node) : 0);
       synced = synced | BIT(node);
       is_joining = is_joining && node != holder;
       set = 0;
       node = 0 }

  :: atomic { MAY_REBUILD && HAS(synced & up, holder) && !HAS(old_shards, holder) ->
       assert(is_given_up);  // An outage that ends costs no rebuild.
       old_shards = old_shards | BIT(holder) }
  :: atomic { HOLDER_HAS_OLD_SHARD && (old_shards & up & ~BIT(holder)) != 0 ->
       old_shards = old_shards & (BIT(holder) | ~up);
       assert(old_shards != 0) }

  :: atomic { !is_acknowledged && COUNT(WRITABLE) >= MEMBERS - 1 && COUNT(VOTERS) >= COMMIT_QUORUM ->
       is_acknowledged = true;
       new_shards = WRITABLE;
#ifdef EIGHT_SHARDS_SUFFICE
       choose_subset(new_shards, MEMBERS - 1);
#endif
       new_records = VOTERS;
       choose_subset(new_records, COMMIT_QUORUM);
       // Any two further losses leave it readable without the zone, and a zone's loss does while all members are up.
       assert(COUNT(new_shards) - MAX_FAULTS >= DATA_SHARDS);
       assert(COUNT(new_records) - MAX_FAULTS >= READ_QUORUM);
       assert(COUNT(new_records & synced) - MAX_FAULTS >= MERGE_QUORUM);
       assert(has_outage_begun || (COUNT(new_shards & ~ZONE(0)) >= DATA_SHARDS &&
                                   COUNT(new_shards & ~ZONE(1)) >= DATA_SHARDS &&
                                   COUNT(new_shards & ~ZONE(2)) >= DATA_SHARDS)) }

  // Every read quorum has the acknowledged record, and at most two members that have caught up lack it.
  :: atomic { is_acknowledged && COUNT(synced & ~new_records) > MAX_FAULTS -> assert(false) }

  // With the zone down, every run comes to a state in which the group takes writes.
  :: atomic { (up & ZONE(0)) == 0 && (members & up & ~synced) == 0 && COUNT(VOTERS) < COMMIT_QUORUM &&
#ifndef NO_TEMPORARY_MEMBER
              holder != 0 &&
#endif
              true -> assert(false) }
  // It does so without waiting for a merge.
  :: atomic { holder == TEMPORARY && is_joining && OTHER_VOTER_COUNT == COMMIT_QUORUM - 1 &&
              COUNT(VOTERS) < COMMIT_QUORUM -> assert(false) }
  :: timeout -> break
  od;
  assert(is_acknowledged && HAS(old_shards & up, holder) && !is_temporary)
}
