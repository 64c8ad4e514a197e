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

**What it costs.** The loop may now wait for the disk, if the kernel has evicted a page of a commit that used to be refused. Mapped pages are not counted against the disk's reserve before they are made.
A split still walks the upper half of each part in one entry, which grows with the part.

## Before the upgrade is finished

Until then any tablet server or controller may be of 0.5, so a gateway has only that release's commands. The rows must have timestamps above the old table's last watermark, and at or below the new table's first.

| with the commands of 0.5 | what goes wrong |
| --- | --- |
| Stamp the rows, then swap | The old table's watermark passes the first stamp within a tick. No command of 0.5 holds it but the seal, which follows the swap. |
| Swap, then stamp, as 0.5 does | The rows show with their old stamps meanwhile. |
| Stamp them with a time in the future, and swap just then | A swap that is late has the first row's fault. One that is early shows an empty table until that time. Only a swap in the same microsecond is right. |
| Truncate or rename first, and then write | The stamps are right, but a failure leaves no table or half of one, which is [the loss that the swap mended](bugs/reload-stops-halfway.md). |
| Have a keeper of 0.6 hold the watermark while a marked successor exists | Nodes are upgraded in any order, so a keeper of 0.5 can take over in the middle. Each row would be written three times, to be right only sometimes. |

The swap has to choose the timestamp, or wait for one that is held. Both are the atomic commit that `finish_upgrade` turns on. Gateways of 0.5 also reload in their own way until then, so no change to 0.6 could end the fault.
These were worked out from the code of both releases, and not run.
