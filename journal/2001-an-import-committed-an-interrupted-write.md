# `import --latest` committed an interrupted write

Case operations-1 (loss). The independent check of the operator's tools found it on real processes.

**How it showed.** An overwrite had reached only a node that then got a new disk. The cluster served the old version and collected the new one's shards. The import of the node's last volume, with `--latest` as its output advised,
replaced the object by a record with one shard. It also undid a later conditional PUT.

**Cause.** With `--latest`, every unconfirmed record that outranked the cluster's was committed.

| Option | Result |
|---|---|
| Require six shards | An interrupted DELETE has none to check, and a small object's copy is on the volume. |
| Skip outdated records | A plain tombstone is never outdated, and the records of a real restore often are. |
| Skip records that the cluster has confirmed a value for | Objects that 0.6.0 wrote have no confirmation, and stay exposed. |
| Judge by the volume's format | Chosen. |

**Fix.** From format 4 on, an acknowledged write is confirmed on seven volumes. An unconfirmed record of such a volume therefore replaces no record, and creates no key once it has expired. On any volume, it replaces no later version.
The import does not count these records, so it no longer advises `--latest` for them.

**Tests.** `VolumeImportTest.TakesNoInterruptedWriteFromTheLatestVolume`, and the campaign's part `interruptions`. Two tests erased the confirmations of acknowledged writes on all nine volumes, which only 0.6.0 can leave behind.
They now run in its format, with the same assertions.

**Cost.** If only the volumes of the two members that missed a confirmation are left, an import no longer restores that overwrite. On a volume of 0.6.0, an interrupted write still looks like an acknowledged one.
