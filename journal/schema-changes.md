# Views, ALTER TABLE and nested types

A trial as a new user stopped at `CREATE TABLE`: a crawl has headers in `jsonb`, tags in arrays and `DEFAULT now()`. Its analysts live in views,
and no column could be dropped or renamed. The options below were weighed on paper. Only the chosen one was built in each case, and nothing here
was timed.

## Dropping a column

Rows, change logs, segments, sample blocks and cached derived columns all know a column by its position.

| option | why it lost or won |
| --- | --- |
| Rewrite the rows | Every row gets a new version, which floods the forwarder, and two layouts are live meanwhile. |
| Column ids in each row | A new row format, a migration, and more bytes in every row. |
| Close up the positions in SQL, and map them to cells | Position 3 would mean two things across a drop, in fragments under way and in every cache. |
| **Keep the position, and mark it dropped** | Tablet and sample servers need not hear of it at all. A later column of the same name is another position. |

So exactness needed no new argument: nothing that a server stores or forwards changes meaning. Whole rows and patches now write NULL into dropped
cells, which frees the space as rows churn. The Java client gives rows as lists, so its schema hides the dropped positions.

The trap was the default. One field was both "what an absent cell means" and "what `INSERT` fills in". `SET DEFAULT` on that field would have changed
old rows, and at different moments on tablets and samples. It is now two fields, and the first never changes.

Controllers that go back in time took any difference at a position for two different columns, so a forgotten rename would have put the table out of
service. A column now remembers its first name, and a drop is never undone.

The gateway computes the new schema and the controllers compare and set it, checking only that stored rows keep their meaning. That made several
actions in one statement atomic for free.

## Other gateways

A gateway used to learn of a change late, and asked the controllers only when a name was unknown. That is enough while names only appear. After
`DROP a; ADD a`, a stale gateway knows the name and has the wrong position. The statement now waits until each gateway's heartbeat shows the version.

That leaves a gateway that reaches tablets but not controllers. A lease would close the gap, but would stop all SQL while the controllers are down,
which is promised not to happen. At first a notice only named such gateways, which leaves an acknowledged write going to a dropped column.
Now no name is freed while a gateway is silent and not drained. If one is cut off within the few seconds around the change, the statement fails, so
that no script goes on to reuse the name. Making `CREATE` and `ADD COLUMN` wait instead was rejected: a new leader cannot know what a dead gateway had heard, so one
dead gateway would stop all DDL.
The full answer is a schema version in each tablet's log and in each request, and it is not built.

## Views

PostgreSQL stores a bound tree. Ours has no stored form, and one would freeze the binder's internals and fold `now()`. Plain text would change meaning
at every rename, and its `*` would grow. Rewriting the text at a rename needs a printer for the whole grammar.

A view is its text, plus the names that each source's columns had, by position, when it was made. The binder shows the source under those old names.
Below the binder there are no views, so estimates, checks and plans are those of the text by construction. Dependencies are noted where a name is
resolved, not read off the tree, because folding removes `x + NULL`. The cost: after a rename the shown text is the old one, with a comment.

## Arrays and jsonb

A list column in blocks (offsets and a child column) would have touched the block format, merging, both row feeds and the executor. Instead an array's
cell is text, a JSON array of strings, and the planner wraps the stored column in one function where it builds a fragment. Dictionaries, derived
columns and the cached unnest then apply unchanged; the test holds `minitable_sample_fallbacks_total` still for such panels. The costs are numbers
stored as digits, a parse for each distinct value and expression, and DuckDB for queries that return whole arrays.

A `jsonb` is its normal text, as it already was in expressions. The normaliser moved to `core`, since the Java client writes to tablets directly.

## What comparing with PostgreSQL found

The scripts for views and `ALTER TABLE` matched at the first run. That for types found older faults, which stored columns made easy to reach:
`NULL::text[] @> ARRAY[NULL]` was false, and `min` of a `char(n)` lost its type. Reading the code found that a binary array's lower bound was
silently dropped. One fault was new: folding `jsonb` literals in the binder sent `'1.5'::jsonb::int` through the parser of integers.
