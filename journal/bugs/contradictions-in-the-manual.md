# The second release's manual contradicted itself

**Found by** review (a model), which compared the pages of 50f0e81a with each other. Each verdict is from reading today's code and pages. Nothing was run for it, and no code was changed.

| the pages disagreed on | verdict |
| --- | --- |
| 1. Whether a fault can cost a right answer | It can, where no node in reach remembers the truth. The guarantees now point to their exceptions, and the README lists them. |
| 2. Whether a watermark can be lower | `read_at` and a block ask for a fixed one. Both pages now say so. |
| 3. Whether an age can be understated | It can if both of a machine's clocks stop, which [no node can see](92-one-date-moves-the-clock.md). The pages say so. A lead within the clock's error can be mended, and is a known issue. |
| 4. The error of a stale read | `53000` replaces `72000` if the query added most of the age, and never under `mark` (`Freshness`). `57P03` holds under `mark` too, since the rows cannot be had. |
| 5. Whether one dead server and a restart block a tablet | They do where the survivors look just like old disks, as on three machines. The guarantees and the README now name the cases. Two others were [bugs](74-unused-incarnation-number.md), and [are mended](voter-without-its-promotion.md) but for one sync. |
| 6. Where arbiters are | Those on a node's own machine count if there is no other (`Candidates`). `operations.md` asked for more than the product does. |
| 7. How many old disks lose a write | Two can. A member that has the lost writes [has its rows kept](two-histories-share-a-term.md). `operations.md` and `recovery.md` spoke only of all three. |
| 8. Whether a loss is reported and its rows kept | The rows [no longer expire](13-last-copy-thrown-away.md), and only an operator [deletes a possible last copy](force-deleted-a-kept-sample-store.md). A replica 64 branches behind [keeps its store, but cannot know of a loss](91-unreported-losses.md). |
| 9. Whether a force always makes a cluster whole | The stronger page holds: both faults, [keys in no tablet](11-survivor-from-before-a-split.md) and [a new cluster id](66-forced-controller-draws-a-new-id.md), were mended. The second names two cases that are left. |
| 10. A disk that fills during a flush | The stronger page holds: [the server goes on](96-other-disk-faults.md) once there is room. |
| 11. A repeated key in a large file | The stronger page holds: [nothing is written](17-repeated-key-half-written.md). |
| 12. Whether `COPY` is as strict as PostgreSQL | It takes a byte-order mark, and `import.md` now says so. Refusing one would break programs, and [no value loses one](48-protocol-corners.md) in a round trip. |
| 13. Whether answers differ only in digits | They differ in more. The README now points to the list in `sql.md`, which now has the addresses that are sent as text too. |
| 14. Whether a shard's split waits out the retention | A copy with its donor's history does not (`Handover`). A merge can, since the source sends one half. `operations.md` now tells them apart. |
| 15. Whether a greedy query fails others | Not on a sample server, whose gateway asks again. On a gateway it [can](93-worker-is-shared-after-a-shortage.md), once rows have been sent. Only the server's own executor keeps within the heap, which the changelog had said of all its queries. |
| 16. What the watermark is | The best replica of each key counts. All pages say so. |
| 17. Why an older release cannot open a folder | The layout's format is still 1, and the log's is 3, which the second release refuses by name. The first cannot parse the names of the log's files. `deployment.md` now tells the two formats apart. |
| 18. Smaller ones | A query string is limited to 16 MiB by the protocol (`FrameDecoder`), before its characters are counted. One user has half of the 48 sample queries that may run, which is 8 and 16 more (`Admission`). The Java client's errors have `54000`. `recovery.md` says that its ids are shortened. |

**Cost.** None.

**Test.** None of its own. The linked pages name theirs.
