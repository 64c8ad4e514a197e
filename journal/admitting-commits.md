# Admitting commits

A held part stops its watermark, so a commit should wait before its hold. [The design note](../docs/internals/commits.md#admission) has the rules.

The client's windows are the tablet server's write window (`DelayWindow`) with other sizes. There are two, since one that covered both staging and holding would fill with commits that
wait for a lock, while its owner waits for room to be held.

All runs had three tablet servers, two sample servers and the load on the same six cores, and a table of 24 tablets with a 1% sample. Each is a single run, and each Java commit had four rows.
No run that was checked had a wrong row.

## 100 Java clients give 40,000 commits to a cluster that has just started

| design | succeeded | worst age |
| --- | --- | --- |
| Windows of 512 parts at first. A commit that is overdue leaves its room. All stages are urgent. | 14,197; 12,295 | 14.3 s; 8.0 s |
| Windows of 64, and first stages as ordinary writes | 9,244 | 7.6 s |
| The same, but a full window takes only one more commit a second | 22,007 | 4.3 s |
| The same, and stages of commits that have locks are urgent (kept) | 24,422 | 1.8 s |

When all commits are slow, all are overdue, so leaving their room let in thousands a second while none ended.
In the last two runs the others failed with `53000`, unsent, after 30 s in their clients. A bystander's slowest write took 5.7 s and 12.7 s.
Some staged parts were left for 15 s, until they lapsed.

## One client

| load | 0.6, as the tester found it | now |
| --- | --- | --- |
| 60,000 commits at once | 675 and 316 succeeded, with ages over 160 and 126 s | All in 25 s on a warm cluster, with an age of 0.5 s |
| 800 sessions, with 24 rows a statement | Almost none for 50 s, at an age of 20 s | 307 a second, at an age of 0.6 s |

## Other options

| option | why it lost |
| --- | --- |
| Refusing a hold whenever the write window is full | A calm commit of a thousand rows fills that by itself, and would always take three rounds. By reading. |
| One file for many parts, listed as a whole | An operator would be shown the rows of commits that were surely aborted. A bundle is unpacked first. |
| No doubt if the home has no part | A home that has gone back looks just so. |
