// The collection entry of one upload in docs/developers/s3-format.md, whose PARTS parts of one byte are all garbage. A part stands for a batch. Any number of gateways
// measure and delete them, and each may stop at any step. The entry never subtracts more than the parts that exist, except for
// one part per gateway that has deleted it since its own last write of the entry. A single gateway subtracts no part twice.
//
// check: -DGATEWAYS=1
// check: -DGATEWAYS=2
// planted-bug: -DGATEWAYS=1 -DNO_LOWERING
// planted-bug: -DGATEWAYS=2 -DPLAIN_WRITE
// planted-bug: -DGATEWAYS=2 -DLIST_WITHOUT_ENTRY

#define PARTS 3

byte part_count = PARTS;  // Parts are deleted in order.
bool has_entry;
byte garbage_bytes;
byte current_readers;  // A bit for each gateway that has read the entry's current version.
byte unrecorded_count;

inline write_entry(exists, byte_count) { has_entry = exists; garbage_bytes = byte_count; current_readers = 0 }

active [GATEWAYS] proctype gateway() {
  byte listed_count;
  bool has_seen_entry, is_unrecorded;
  do
  :: atomic {
#ifndef LIST_WITHOUT_ENTRY
       if :: !has_entry -> write_entry(true, 0) :: else fi;
#endif
       has_seen_entry = has_entry; current_readers = current_readers | (1 << _pid)
     }
     listed_count = part_count;
     if
     :: atomic {
          if
#ifdef PLAIN_WRITE
          :: write_entry(true, listed_count)
#else
          :: (has_seen_entry -> current_readers & (1 << _pid) : !has_entry) -> write_entry(true, listed_count)
          :: else
#endif
          fi
        }
     :: do
        :: atomic {
             listed_count > 0 -> listed_count--;
#ifndef NO_LOWERING
             garbage_bytes = (garbage_bytes < listed_count -> garbage_bytes : listed_count); current_readers = 0;
#endif
             unrecorded_count = unrecorded_count - is_unrecorded; is_unrecorded = false
           }
           atomic {
             part_count = (part_count < listed_count -> part_count : listed_count);
             unrecorded_count++; is_unrecorded = true
           }
        :: atomic {
             listed_count == 0 -> write_entry(false, 0);
             unrecorded_count = unrecorded_count - is_unrecorded; is_unrecorded = false
           }
           break
        od
     fi
  od
}

active proctype node() { assert(garbage_bytes <= part_count + (GATEWAYS > 1 -> unrecorded_count : 0)) }
