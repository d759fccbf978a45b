// Version claims (docs/developers/protocol.md): a write ranks above every write whose commit began before its own lookup did, even if
// it sees no member with that write's record. One key and one group epoch; a version is its counter and its writer.
//
// check: -DMEMBERS=3 -DWRITERS=3
// check: -DMEMBERS=5 -DWRITERS=2
// planted-bug: -DMEMBERS=3 -DWRITERS=2 -DNO_CLAIMS
// planted-bug: -DMEMBERS=3 -DWRITERS=3 -DSKIP_SECOND_ROUND

#define QUORUM (MEMBERS / 2 + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define NEXT(version) (((version) / WRITERS + 1) * WRITERS + _pid)

byte record[MEMBERS];
byte claim[MEMBERS];
byte highest_committing;  // Of the writes that may have reached a member.

inline choose_member() {
  if
  :: !(asked & 1) -> member = 0
  :: !(asked & 2) -> member = 1
  :: !(asked & 4) -> member = 2
  :: MEMBERS > 3 && !(asked & 8) -> member = 3
  :: MEMBERS > 4 && !(asked & 16) -> member = 4
  fi;
  asked = asked | (1 << member)
}

active [WRITERS] proctype run_writer() {
  byte earlier_version = 0, version = 0, holder_count = 0, asked = 0, member = 0, step = 0, reply = 0;
  earlier_version = highest_committing;

  // Each member claims the next version for the writer, who takes the highest.
  for (step : 1 .. QUORUM) {
    atomic {
      choose_member();
      reply = NEXT(MAX(record[member], claim[member]));
#ifndef NO_CLAIMS
      claim[member] = reply;
#endif
      holder_count = (reply > version -> 1 : holder_count + (reply == version));
      version = MAX(version, reply);
      member = 0;
      reply = 0
    }
  }

#ifndef SKIP_SECOND_ROUND
  if
  :: holder_count < QUORUM ->
     asked = 0;
     for (step : 1 .. QUORUM) {
       atomic { choose_member(); claim[member] = MAX(claim[member], version); member = 0 }
     }
  :: else
  fi;
#endif

  // The commit reaches one member, which then releases the claims that the record stands for.
  atomic {
    assert(version > earlier_version);
    highest_committing = MAX(highest_committing, version);
    asked = 0
  }
  atomic {
    choose_member();
    record[member] = MAX(record[member], version);
    claim[member] = (claim[member] <= record[member] -> 0 : claim[member])
  }
}
