# Requests that could not succeed stalled other tenants

**Found by** the independent check of 0.6.0's storage.

**Symptom.** With two of nine nodes down, ten PUTs of 8 MiB delayed another tenant's GETs by up to 6.6 s. Forty readers of lost objects
delayed them by 7.5 s. The state was `ok`. Reserved tenants were not affected.

**Cause.** Such a request retries for 8 s, and counted in the window meanwhile. Only a completion suspended stuck operations. Once they
filled the window, nothing spare was released, so nothing completed. The sequencer sums the windows, so other gateways stalled too.

**Fix.** A request is *blocked* while it waits for something other than a disk: the retry of a shard write, read or restoration, its
commit, its turn at the key, or an earlier stripe. Before a report, the gateway suspends the stuck operations that are blocked, if nothing
has completed for the time of a stall although the sequencer was replying. Work still does not pile up behind slow disks or a paused cluster.

**Wrong guess.** The first version suspended them in any case. That changed 13 of 100 seeds, mended two and broke two, and lowered the
margins of seeds 12 and 18.

**Cost.** None measured. `qos_campaign` prints the same lines for seeds 1-400 before and after: 107 break a promise, and none is mended
or newly broken. No format or message changes. Blocked requests hold their memory until they fail, and more than a window of them now can.

**Tests.** The ten cases of `BlockedRequestTest` fail without the fix. On real processes, the other tenant's longest GETs now take 0.07 s and 0.05 s.

**Open.** Lookups in a group with five members down still fill the window (`KnownIssueBlockedRequest.*`). No fix was tried: lookups are also what
holds back new work while most nodes are paused. By its condition, the fix does not act while all of a gateway's sequencers are silent.
