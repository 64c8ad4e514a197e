# A query of several rounds failed on a pause of half a second

**Found by** `SmallHeapTest` on a crowded machine, twice. A top list had run for 19 s when its only sample server collected garbage for 0.8 s, and it failed with `57P03`.

**Cause.** A query waits for silent servers for at most its staleness limit, and the time for which a live server has worked does not count. Only the present round's time was left out, so the later rounds of a long query had no patience left.

**Fix.** The whole attempt's time is left out.

**Cost.** A later round waits up to 2 s for silent replicas before it fails, as a first round does.

**Test.** `SilentReplicasTest.theTimeOfEarlierRoundsIsNoWaitForASilentServer`, which failed without the fix.
