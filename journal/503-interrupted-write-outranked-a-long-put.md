# An interrupted write outranked a long PUT that ended after it

## How it showed
Found by reading, while version claims were being added, and then shown in the simulator. A long PUT begins, a later PUT's
gateway crashes with its record on one member, and the long PUT gets 200. The next sweep spreads the interrupted record over it.

## Cause
A long PUT is written again if a later write has superseded it. That lookup asked only five members.

## Fix
The lookup now finishes a commit that has begun on any member that answers. If a higher version is claimed and a member is
silent, the PUT is written again as well. The cost is a needless rewrite when a member is down and another write of the key has begun.

## Test
`LongWriteTest.IsWrittenAgainIfAnInterruptedWriteStartedAfterIt`, with the holder running and paused. Both fail without the fix.
