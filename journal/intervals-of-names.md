# A name has its meaning for an interval of timestamps

Review and three independent testers (models) found readers that saw a commit's DDL without its rows, and writes that landed in a table after its rename. Both have one
cause: the catalog changed at a moment of the controllers' log, and rows at a timestamp. [The design note](../docs/internals/names.md) has the rule that was built.

## Options that lost

None of these was built or measured. Each lost to a counterexample, or to a cost that follows from its design.

| option | why not |
| --- | --- |
| Publish the catalog only at *c* | Watermarks are still below *c* then, and a replaced view needs no block to show a state that it never had. |
| Carry *c* to the tablets without waiting | A tablet that is over 100 ms ahead makes the clock leap, which makes every watermark stale. |
| One start for the whole catalog | Every panel would wait for every reload's timestamp, on any table. |
| Date a change only after those of its own names | A dropped name is in no catalog, so its next meaning could begin before its end. Dating all changes in order needs no record of ends. Its cost is that DDL beside a large commit waits for that commit's timestamp before its first use. |
| A start for every added column | `SELECT *` at an earlier `read_at`, or in an open snapshot, would fail after each `ADD COLUMN`, though older rows have the default by definition. |
| Check the name only at the gateway | A write on its way, a staged commit and a Java program pass that. |
| A version in each write request | A request carries the writes of many statements, and a retry must get its first result. The mark of columns, which Java clients of 0.6 already send with each write, has the version. So those clients are refused too, and a gateway sends nothing more unless the table has been renamed. |
| Fence the tables under a view that is replaced | It would pause the writes of a large table for a change of a query's text. |
| Ask the controllers after each pin | Exact reads need no controllers. Keeping a block's rows back until the gateways have its catalog costs readers nothing. |
| Show those rows anyway after some seconds | A gateway that is cut off together with tablet servers could then answer wrongly. |

## Cost

- A statement on a name waits until its start: for a block with rows, as long as that block's own `COMMIT`.
- A rename needs a leader for every tablet, and pauses the table's reads and writes. Tablets ask ten times a second whether they may lift the fence.
- If a gateway dies just then, the fence, or the rows of a block that ends a name, wait for its lease of 3 s.
- A write to a table that has been renamed carries its version, and the leader copies the request once to take that off.
