// The check of a committed manifest in docs/developers/s3-format.md. A plain write reads the key, names the upload of the manifest that it finds, and
// commits. It may read before the completion's commit, and yet replace the manifest. The completion's last check follows every such write.
//
// Once both have ended, a replaced manifest's upload has been named to the collector.
//
// check: -DWRITERS=2
// planted-bug: -DWRITERS=1 -DNO_CHECK
// planted-bug: -DWRITERS=1 -DSINGLE_CHECK

bool has_manifest, is_named;
byte unaware_count;  // The writes in progress that have read the key without the manifest.
byte finished_count;

active [WRITERS] proctype plain_write() {
  bool has_seen_manifest;
  atomic { has_seen_manifest = has_manifest; unaware_count = unaware_count + !has_seen_manifest }
  atomic { has_manifest = false; is_named = is_named || has_seen_manifest; unaware_count = unaware_count - !has_seen_manifest }
  finished_count++
}

active proctype completion() {
  has_manifest = true;
#ifndef NO_CHECK
#ifndef SINGLE_CHECK
  unaware_count == 0;
#endif
  is_named = is_named || !has_manifest;
#endif
  finished_count == WRITERS;
  assert(has_manifest || is_named)
}
