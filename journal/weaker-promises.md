# The promises that are weaker than the second release's

A model compared the manual of 50f0e81a with that of ca489e57, by reading. The last column says how firm each reason is:

- **Proved:** the linked page shows two runs that no node can tell apart, so the old promise cannot be kept.
- **Traded:** the old behaviour lost a write or gave a wrong answer, and a refusal or a wait took its place. Nothing shows that no gentler fix exists.
- **Open:** the promise was never kept in full, and a fix may exist.

| the second release said | the manual now says | why | reason |
| --- | --- | --- | --- |
| Under `on_stale = 'mark'`, a stuck table is answered. | After a restart of all controllers and a replica of each shard, it gives `57P03`. | [Its watermark could fall](bugs/39-watermarks-fall.md). | Proved |
| Lost controllers that return do no harm, and a force's value works once. | A gateway that is cut off with them gets older watermarks. An old copy that reaches nobody is forced again. | [That side looks healthy](bugs/39-watermarks-fall.md), and [that copy looks new](bugs/88-force-setting-works-twice.md). | Proved |
| `mark` and `read_at` answer whatever has changed since. | Not across a rename, nor beside a changed table without a sample. A block gets `40001` for those. | [Old rows got new names](bugs/36-block-saw-later-ddl.md), and [joins mixed two moments](bugs/43-small-table-read-past-the-watermark.md). Old versions are not kept. | Traded |
| Without controllers, writes and source reads go on. | A gateway must also reach two tablet servers. | [It wrote into the wrong table](bugs/04-gateway-with-an-old-catalog.md). | Traded |
| DDL waits only for the nodes that are up. | It fails while a gateway and two tablet servers are silent. So does a change of a default while a tablet has no leader, and the reuse of a name that is still being dropped. | [Cut-off nodes kept the old catalog](bugs/replaced-nodes-kept-a-lease.md), or [the old table](bugs/03-drop-succeeds-before-the-seal.md). | Traded |
| A force is refused only if the tablet has a leader or no replica, and a drain only if too few servers remain. | Also while a gateway may be cut off with the replicas, and while the node has kept data. | [Acknowledged writes were lost](bugs/12-old-replicas-answer-after-a-force.md), and [last copies left with the node](bugs/14-drain-leaves-kept-data.md). | Traded |
| A connection goes on after `40003`. | Its next statement waits for that write, or gives `57P03`. | [The write landed behind it](bugs/29-cancelled-write-lands-late.md). | Traded |
| Groups can always be ranked and cut, and a count tested for zero in a `CASE`. | More shapes are refused, and more bounds are NULL. | [Top lists were noise](bugs/44-top-list-by-average-is-noise.md), and [samples said that all is fine](bugs/41-sample-says-there-are-no-errors.md). | Traded |
| The SQL of `sql.md` is answered, and `import` needs no option for titles or quoted lines. | A few more forms are refused, and more files need an option. A Java `put` cannot fill in `current_user`. | They [gave wrong answers](bugs/48-small-wrong-answers-of-sql.md), [wrong rows](bugs/06-import-misreads-files.md) or [a former default](bugs/47-open-table-writes-a-former-default.md). | Traded |
| A greedy query fails no neighbour, and a slow cursor holds up nobody. | A neighbour that has sent rows gets `53000`. A client that stalls on a large row is cut off, and hundreds of such cursors make others wait. | [The worker's memory may be harmed](bugs/93-worker-is-shared-after-a-shortage.md), and [the gateway ran out](bugs/59-paging-sessions-end-the-gateway.md). | Traded; the cursors are open |
| The checks answer 3.8% of biased queries, and intervals can be too narrow in two cases. | 1.7%, but 26% on shapes that they were not tuned to. A tail that is being scanned again is a further case. | [The old figure was of tuned shapes](bugs/94-biased-estimates-and-narrow-intervals.md). | Open |
| No digits are made up. | Some cancelled logarithms show wrong last digits. | [Working them out is slow](bugs/33-exact-numbers-through-doubles.md). | Open |
| Restored controllers learn roles and views again, an old disk loses nothing that another has, and a possible last copy is kept. | Not past 2,048 changes, not always past 64 terms, and not just after a crash. | [The list is bounded](bugs/changes-on-restored-controllers.md), [so are the terms](bugs/two-histories-share-a-term.md), and [the commit was not stored](bugs/13-last-copy-thrown-away.md). | Open |

The second release's manual also [contradicted itself](bugs/contradictions-in-the-manual.md). That page says which side holds in each case.
