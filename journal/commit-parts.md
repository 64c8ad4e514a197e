# A commit's part on a tablet

[Atomic commits](atomic-commits.md) need each tablet to keep rows out of sight, lock their keys, and put them into place later. [storage.md](../docs/internals/storage.md#parts-of-commits) describes the result.
Three rules of the tablet server set the terms: all replicas give the same answer to every entry, the loop never reads the disk, and a single write must cost what it did.

The figures are from the state machine alone, on two cores of their own, with a store that discards its batches, keys of 9 bytes and rows of 100.

## Locks

| option | |
| --- | --- |
| Look for a staged row in the store | Every write to a tablet with a part would need a read, also a blind put. |
| A Bloom filter in front of that | A false hit needs the disk on the loop, or a refusal that a restarted replica might not repeat. |
| Salted 64-bit hashes of the keys | The first plan. A split could not divide a part's count and hash sum without scanning its rows, and a drain could not name its next keys without a cursor. Both would have needed reads between entries, of a new kind. |
| The keys in a `TreeMap` | 88 bytes a key. |
| **The keys, sorted and packed in leaves of 64** | 19 bytes a key if they come in order, and 26 if not. No false hits, and no salt. |

I had expected hashes to be far smaller. In a hash table they would take 11 to 21 bytes, so they win only for long keys. With the keys in memory, and four bytes for each that give its row's size,
a drain's entry names only commits. Every replica works out the same keys, and fetches their rows by point reads.

Since a key has one lock, it has at most one staged row. So staged rows are keyed like other rows, in a fourth stratum, and need no commit id in their key. Splits, snapshots, ingested files and erasing needed only one more span.

Each part has its own keys, so a write looks into every part of its tablet:

| the tablet has | one entry with one put |
| --- | --- |
| release 0.5, three runs | 1.9, 2.1 and 1.5 µs |
| no part, three runs in turn with those | 1.9, 2.0 and 2.1 µs |
| one part of a million keys | 2.8 µs |
| 16 parts of 100 keys | 2.4 µs |
| 64; 256; 2,048 parts of two keys | 4.2; 12; 99 µs |

Both releases allocate 2.1 to 2.3 kB for that entry. An index over all small parts would flatten the last row. It is not built: commits to one tablet make no part, and there are only as many others as there are connections in a `COMMIT`.

Staging a million rows takes 0.8 to 1.6 µs a row in key order, and 2.9 to 4.8 µs in random order.

## Work that grows with a part

Two entries walk a part's keys in one go. Splitting a part of a million keys in the middle holds the loop for 32 to 84 ms, to add up the hashes of one half. Sorting them anew for a new rate takes 220 to 410 ms, which for ten million would cause elections.

| for a new rate | |
| --- | --- |
| Count all keys of older parts as sampled | The whole drain would hold the watermark. |
| Drop a large staged part | Minutes of loading start again. Replicas would also have to agree on the order in which to discard keys that they have sorted differently. |
| The leader lets the rate wait while there are over 300,000 locked keys | The first choice. No new state, but a rate waits for ever if such loads overlap on one tablet. |
| Also keep new parts small while a rate waits | Their loads would stand still for minutes, and time out. |
| **The same wait, but parts that begin meanwhile foresee the rate** | The leader writes the old and the new hashes into their stages. They count both as sampled, so the change leaves them as they are, and waits only for the parts that it has found. |

Which keys are sampled is not stored, but follows from the tablet's capture and the part's record, so a restarted replica cannot disagree.

## Reading a drain's rows

At first a drain held its rows as a write does: the loop made a record and a future for each, and later decoded it. That machinery keeps rows up to date while they wait, which locked rows do not need.
The loader's threads now read and decode them, and the loop only stamps and stores them. A small drain now always wakes a thread. Neither the gain nor that cost has been measured.

## Outcomes

The first design kept each for ten minutes, or until its deadline if the coordinator had heard it. A commit to one tablet sends no such word, so at 10,000 a second a home would have kept six million.
A tablet now keeps a bounded number, and the highest deadline that it has dropped, as it does for retry records. Below that, a commit can neither take effect nor be called aborted. One rule covers both age and number.

## Wrong guesses, and older rules that no longer held

- **A drain first set the tablet's time of change to the commit's timestamp,** or one above the last. That is the tightest true bound for readers. But recovery compares that time with the last entry that two replicas share,
  and a drain at an earlier timestamp passed for no write at all: a replica with the only copy of it could have been removed without a file. It now takes its entry's time. Holds count in those comparisons too.
- **A committed part without keys first ended at once.** An empty part is held to keep late copies of requests out. With a timestamp still ahead, a late stage and a late hold could have followed it, and been committed. It now stays until that time.
- **The leader reads rows ahead for its followers,** unless an entry in flight names their keys. A drain names none, so it also leaves out locked keys.
- **Mending takes rows from any copy with the same time of change.** Staging does not move that time, so staged rows come only from a copy of the very same entry.

All four were found by reading.

## What a force can do

`lost_after` used to be the last entry that both histories have. A part that was held then can have an earlier timestamp, so each branch of a lineage now records the lowest hold that was open when it began.

A home that is forced or rolled back can abort what it had committed. [Lost homes](lost-homes.md) says how that is reported.

## Tests

`PartsModelTest` runs commits, single writes, late copies, lapses, splits and new rates against a map, with a second replica that is restarted and copied throughout. `PartsTest` has a case for each rule, and `PartUpkeepTest` runs the leader's timers on servers whose loops may not read their stores.

Thirty rules were taken out of the code, one at a time. These tests caught 29. None failed when a split left its outcomes behind, which now has a case.

## Many large commits at once

The load of [400 million rows](where-the-time-goes.md) ran 120 `COPY`s of 100,000 rows at a time, over 160 tablets. One tablet server, on a machine that lost 40% of its cores to the host, kept its loop busy for 100 s.
Commits timed out on it, and ten of twenty loaders failed. Each key was looked for in every part of its tablet, twice for a stage, and each look was a descent of a tree.

`LockIndex` now finds a key's part by its hash. With 100 `COPY`s of 10,000 rows into one tablet, the tablet server's CPU fell from 87 s to 31, where `minitable.atomic = off` takes 16. These are single runs on crowded cores, with the compiler's work included.
The index costs 16 bytes a locked key. A filter for each part would be smaller, but would still be asked once for each part. [Both now go to files](locks-on-disk.md) when the heap is short.

### They still failed

A second load on twenty machines lost two loaders, each to a key that "stayed locked by another commit", though no two shared one. `bench/commits --rows 6000000 --rounds 1 crowd` reproduces that on a cold local cluster: 120 `COPY`s of 50,000 scattered rows over 160 tablets.
The gateway was made to log why each attempt started again. Each row is one run, and adds to the last. The first three ran on cores so crowded that a tablet server got 0.5 to 0.8 of one, so only their counts mean anything.

| | restarts | the loads |
| --- | --- | --- |
| as it was (dbbc9a97) | 530, all for parts that had lapsed | had not ended after 280 s |
| one renewal a server, lapses on demand, a lead from the renewals (8a8901b6) | 3 by 150 s, for holds that took 5 to 10 s | 71 failed after 90 s in the gateway's line |
| that line fails nobody while the table takes rows | at least 12, most for holds of over 10 s | 41 failed, on tablets without a leader |
| a window of 0.7 s of rows, not 4.3 (b8e92750), on seven cores of their own | not logged | all passed, in 117 s. The rows were in place 11 s later |

The last two rows differ in their cores too, so the smaller window's own gain is not known. The old code did not run on cores of its own.

- **The renewals were the overload.** Two a second for each of 19,200 parts are 38,000 calls, on the connections that carry the stages. Those that queued for 3 s let a part lapse, and the load staged everything again.
  A server now counts any word of a commit for all its tablets, so this load needs 720 a second. The parts take turns, which keeps their routes fresh.
- **A lapse that nobody waits for only throws work away.** A leader marks a part when a write meets its lock. Only such a part lapses after 3 s, and any other after 30. The mark is no replicated state, since the leader logs the lapse.
- **The "other commit" was the load's own last attempt,** whose rows were still being discarded. That wait no longer counts against the timeout. Letting a stage take over a dropped part's key would end it, but drains, splits and sums all rely on keys leaving a part in order.
- **A first hold knew nothing of the queues.** One slow leader lengthened only its own lead, and the other parts aborted before it had answered. The renewals' answers now bring that lead, and their round trip, to the coordinator.
- **The gateway admitted 4 s of rows,** which is what holds then queued behind. No lead can cover that for long, since leads end at 10 s.

Our wrong guess was the order of drains, which takes the smallest part first. It did not have to change. `CrowdedCommitsTest` has a case for each of the first four causes, and each fails without its mend.

**What is left.** Stages still have no admission on the server but its 32 MB in hand, and nothing slows them when drains fall behind. Servers that get half a core lose their leaders, and fail such a load whatever the commits do.
