# A block's DDL in its commit

**Problem.** [Atomic commits](atomic-commits.md) cover rows. A loader's block also creates, truncates, drops and renames, and those are commands of the controllers. In 0.5 a commit
made them one after another, between its writes. A failure left some tables made and others not. A reload's rows had timestamps below watermarks that lacked them, until the gateway had
[written each again](bugs/reload-stops-halfway.md), and for good if it died.

## Who decides

Two designs were worked out on paper. Only the first was built.

| | the controllers are the home | a tablet is the home, and the controllers are one more part |
| --- | --- | --- |
| State before the decision | None | The prepared definitions. Every other command, and the recall of a forgotten history, has to respect their names. |
| The old table's watermark | Ends with the entry that picks the timestamp above it | Has to be held from the prepare on |
| A reader that has seen a row, and looks for a new table | Finds it, since one entry has both | May not. Reads of the catalog would have to wait for prepared commits, as would a backup's second look at it. |
| The home is dropped | Cannot happen | The home may be in a hidden table, which other gateways drop once its own is missed |
| The controllers fail between hold and decision | All the commit's rows wait for them | Only the replaced tables do |
| The controllers go back in time | They may forget an outcome that some parts have applied | The rows stay atomic |

The second is better in the last two rows, and needs new machinery for each of the first four. The window of the fifth is a few rounds of their log, and watermarks stand still without controllers anyway, so
analysts lose nothing by it. The sixth is closed by listing outcomes in the catalog, which nodes already remind the controllers of. That costs one more version of the catalog for each such commit, when its outcome is forgotten.

A hold promises *any* timestamp from its own on. So the controllers can pick the timestamp when they decide, above the old tables' fences and watermarks. The first sketch had two commands, one to decide and one
to change the names when that time came. The second is not needed: the names change at once, and reads of the new tables wait for their held parts like any other.

## The old table

The commit's rows show in other tables a moment before the old table is sealed.

| option | verdict |
| --- | --- |
| Tell no part until the old tables are sealed | Wrong. A pin can be fixed on the old table at or above the timestamp before the seal, and then gets the other tables' new rows. It would also let a dead tablet of the old table hold other tables' watermarks. |
| A part without rows on each of its tablets | Right, but each tablet would have to ask for the outcome, and seal itself. |
| **The fence also stops reads and pins,** and reports its time | Chosen. It is one more list in the tablet's record, and fences are already lifted without a gateway. |

Fencing can take seconds, and a part with sampled rows asks to abort before its hold's time. So the fences are raised by a request of their own, between staging and holding.
With several tables, none is fenced until all have answered. Otherwise one dead tablet would stop the others' reads for 20 s.

A table that is only renamed is not sealed, so a statement that was bound before can still read it, and the same goes for a replaced view. Closing that needs every pin to carry the table's version. Instead a block that gives such
a name a new meaning may write only to hidden tables. The pattern of dbt, which creates a table and then renames twice, fits that. dbt itself was not run.

## The command

The first version sent one net change for each name, erasures first. Renames made that hard: a swap needs a spare name, and views follow their tables. The command now has the block's statements in their order, and the
controllers run each with the code of the ordinary command. A refused step would leave the earlier ones made, so they run first on a copy of the catalog, with a directory that has no tablets. The same trial
gives a statement in a block its error at once, and shows that the steps erase only tables that were fenced. Views in blocks came almost free, as did an atomic `TRUNCATE a, b`.

Every new table is first made under a temporary name, also one that stays empty. That keeps placement out of the command.

## What went wrong

- Fences waited under the high half of the commit's id. The attempts of one commit share that half, so an aborted attempt released the next one's fence for ever. Five of the cases that restart leaders at each step showed it.
- Tablets refused the holds, since their home was absent and not empty.
- Three older tests waited for a block's first table to show, or its first rows to be counted, and then disturbed the commit. Those now happen only at its end, so they passed without testing anything. They wait for a hidden table instead.

## Checks

`BlockChangesTest` kills the gateway, or restarts all controllers or all tablet servers, at each of seven steps. It also has rival DDL, a part that is away for 150 s, and controllers that go back. With five rules taken out together (the fence
of reads, the trial, the first decision standing, keeping an outcome until all are told, its recall) and the wait for all tables' answers, 12 of its 36 cases failed, among them the case that was written for each.
`ErasuresInCommitsTest` drops and truncates tables in the middle of others' commits, and `DefinitionsInBlocksTest` runs on real processes.

On real processes, one loader reloaded 1,000 rows and updated a log table for 200 s, while a controller, a gateway or a tablet server was killed or paused 20 times. All 83 commits succeeded. None of 4,506 exact and sampled
queries of both tables saw a mixture, and no hidden table was left.

## Cost

Times were not measured. A reload's rows are staged and drained, where 0.5 wrote each twice. Reads of the table now wait from the decision until its rows are in place, which grows with the reload. In 0.5 they did not wait.
Filling the hidden table with ordinary writes, and reading every `_commit_ts` as at least the commit's, would end that wait. It would have to be done alike in tablets, samples, conditions and backups, and was not tried.
