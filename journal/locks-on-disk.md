# Locks that outgrow the heap, and a reload's timestamps

## The problem

A commit's keys had to fit `tablet.lock_bytes` on every replica: about 3 million short keys on a local cluster's tablet servers, where a gateway's spool holds a hundred times as many.
A larger block was refused. A larger statement went row by row, with a warning. A larger reload under `minitable.atomic = off` filled a hidden table, swapped it in and then wrote each row again,
so its rows showed with a `_commit_ts` below watermarks that had lacked them. That was the last wrong answer of a finished upgrade that had a fix left to try.

## The options

| option | verdict |
| --- | --- |
| Read every `_commit_ts` of a swapped table as at least the swap's time | It mends only reloads. Tablets, conditions, samples, backups and Java clients would all have to do it alike. |
| No locks in a hidden table | It also mends only reloads, and the keys are more than locks: they let a repeated stage count once, a split divide a part's sums, and every replica pick the same rows to drain. |
| A range lock for a large part, with the staged rows as its only list of keys | The same three jobs then need scans of the store between entries. Sampled rows drain first, and finding 1,024 of them at 0.01% reads ten million. Interleaved loads would also shut each other out. |
| Leaves written to a file, and read when needed | The index by hash would need the same, or a key would cost a read for each large part. |
| **The same structures, in pages that are mapped from files once the heap's share is used** | Chosen. No entry, record or message changes, and replicas need not agree on where a page lies. The kernel is the cache. |

`SortedKeys` now keeps slotted pages of 16 kB, and `LockIndex` a trie of pages of 128 kB, so growing never moves more than one page. Only the list of pages must be on the heap.
A file has no name and is never synced, since the locks are rebuilt from the staged rows at a start. It is written full of zeros before it is mapped, because a full disk would otherwise be a signal in the middle of an entry.

The gateway's four ways back to row by row are deleted. `53400` remains as the bound on the list of pages.

## What it showed at size

One `BEGIN; TRUNCATE; COPY; COMMIT` under `minitable.atomic = off` loaded rows of two integers, in scattered order, into a table that began as one tablet with a 1% sample. The tablet servers had heaps of 512 MB. Each is one run.

| | 12 million rows, on crowded cores (c7dd72d7) | 8 million, on six cores of their own (35ce34ae) |
| --- | --- | --- |
| rows; timestamps; the audit's mismatches | all; 1; 0 | all; 1; 0 |
| a server's live heap; its mapped files | 114 MB with 11.8 million keys locked; up to 576 MB | not taken; up to 352 MB |
| until `COMMIT` returned; then until an exact read answered | | 175 s; 87 s |
| the loop's longest stall | 5.9 s, and 1.9 s at four splits | 0.43 s |

**Splits had become the limit.** A split took a step for each key of the upper half, to add up its hashes and to move it to the other index. Each leaf now has its own totals, and the halves share one index, whose entries name commits and not parts.
So a split takes a step for each leaf. That change lies between the two columns, but the cores differ too. The stalls that are left were not traced.

**Then the drain.** Point reads of staged rows were 58% of a server's CPU in the second run. A drain's keys are in order, and in a large part they lie side by side, so a cursor now reads them (21ee20b0). It goes back to point reads when four steps do not find the next key.
The cursor reads below the write buffers, which it must not force out, so all keys are looked for there first.
The reading threads then took 0.7 times the CPU of the loop, where they had taken 3.2 times. That profile is of 3 million rows on crowded cores, so it gives no time. [A million rows' drain](after-the-turns.md#commits) took as long as before, so something else limits that.

**What it costs.** The loop may now wait for the disk, if the kernel has evicted a page of a commit that used to be refused. No run was that short of memory. The files take about 45 bytes a short key, and are not counted against the disk's reserve before they are made.
An exact read still waits for the drain, so beside a commit of many millions it fails after its 30 s. It may then say that the tablet did not answer, with `57P03`, instead of naming the commit.

## Before the upgrade is finished

Until then any tablet server or controller may be of 0.5, so a gateway has only that release's commands. The rows must have timestamps above the old table's last watermark, and at or below the new table's first.

| with the commands of 0.5 | what goes wrong |
| --- | --- |
| Stamp the rows, then swap | The old table's watermark passed the stamp after 18 ms, and the swap took 50. No command of 0.5 holds it but the seal, which follows the swap. |
| Swap, then stamp, as 0.5 does | The rows show with their old stamps meanwhile. |
| Stamp them with a time in the future, and swap before that | The controllers make the clock leap over a tablet that is ahead of it. Stamps that were 0.09, 1 and 10 s ahead were passed after 0.1, 1.0 and 1.1 s. So it buys a second, and even that only by timing. |
| Truncate or rename first, and then write | The stamps are right, but a failure leaves no table or half of one, which is [the loss that the swap mended](bugs/reload-stops-halfway.md). |
| Have a keeper of 0.6 hold the watermark while a marked successor exists | Nodes are upgraded in any order, so a keeper of 0.5 can take over in the middle. Each row would be written three times, to be right only sometimes. |

The swap has to choose the timestamp, or wait for one that is held. Both are the atomic commit that `finish_upgrade` turns on. Gateways of 0.5 also reload in their own way until then, so no change to 0.6 could end the fault.
The first and third rows were tried in the simulator, on today's code with only those commands. The others were worked out from the code of both releases.

### The third attempt: the keeper holds the watermark

The last row had been given up too soon. It cannot help while a controller of 0.5 leads, but that is the first minutes of an upgrade, and the wait for `finish_upgrade` can be days. Nor does it need a third write of each row, or any change to gateways: those of both releases mark the successor with `succeeds_id`.

So under cluster version 0.5, the keeper raises no watermark of a table that has a successor. Every row is stamped after the successor is made, and so above the old table's last watermark. The mark is in the catalog, so a new leader holds it too, and the sweep of a dead gateway's hidden tables ends the hold.
`finish_upgrade` would end it early, since atomic reloads have successors too. The controllers therefore refuse a lone swap under version 0.6, with `40001`, and the block is run again atomically.

**What it costs.** The table's samples are stale while the successor fills, which is why [0.5 did not hold them](bugs/reload-stops-halfway.md). A reload that takes longer than `max_staleness` has that table's panels refused, but only during an upgrade. We chose the refusal over the wrong answer.
`ReloadedSamplesTest` had a row 10 s below a watermark that lacked it, and now passes, also across changes of leader.
On real processes, a reader polled a 100% sample during one reload of 30,000 rows in each state. The lowest new stamp lay 1,148 ms below the last old watermark with all nodes on 0.5.0, and 266 ms above it once only the controller ran 506f5831.

**Beside a leading controller of 0.5 it cannot be done.** The stamps must be right when the swap commits, since the gateway may die then and no server of 0.5 would finish the work. So the old watermark must stand still from before the first stamp, by something that also ends without the gateway.
The commands of 0.5 that stop it are the seal, a merge's freeze and `drop_sample`, and none ends by itself. A fence does, but stops no ticks. A backup's kind of write chooses its own stamp, but one in the future would show rows before their time. Gateways therefore still write each row again after the swap.
