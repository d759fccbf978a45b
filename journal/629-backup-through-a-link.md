# `backup` replaced a symbolic link, not its target

## How it showed
In the second independent check of 0.5.0's operator's tools, `backup LINK` succeeded and left the old backup at the link's target.

## Cause
The file is replaced by a rename, which does not follow a link.

## Fix
The command resolves the links first, also to a target that does not exist yet. The other users of `write_private_file` write files that tierq names itself.

## Test
`CliTest.BackupReplacesTheTargetOfASymbolicLink` fails without the fix.
