# `backup` replaced a FIFO

**Found by** the independent check of 0.6.0's tools for operators.

**Symptom.** `tierq backup FIFO` exited with 0, and left a regular file instead of the FIFO.

**Cause.** The command renames a temporary file over its target, whatever that is.

**Fix.** It refuses an existing target that is not a regular file, also behind a symbolic link, with exit code 2.

**Test.** `CliTest.BackupRefusesAFileThatIsNotRegular` fails without the fix.
