# A running write misses the default of a column that replaces its own

**Found by** an independent tester (a model).

**How it shows.** A `COPY` leaves `hits` to its default. Meanwhile a column is added, given that default by `SET DEFAULT`, and put in the place of `hits`. The copied rows have NULL there.

**Cause.** A gateway's rows end before columns that were added later, so they read as the default with which those were added.

**Fix.** A tablet knows such a row by its value for a dropped column. It then fills in the defaults of the later columns, as it does for a Java client. If the row has a cell for the new column already,
or is an upsert, or the default is no constant, it is refused with `42703`, and a statement that has written nothing starts over.
A `COPY` cannot start over, and so failed for a column that it did not name. It now looks at the table once its input has ended, and after such a drop gives its rows the present defaults, which takes the spool twice.
A drop that comes while it sends is as for any running statement, and can end it with `42703` or `40003`.

**What lost.** Filling in any default gave a session in Tokyo times in UTC. Refusing every write that gave a dropped column its default would stop loads that have nothing to lose.

**Cost.** On a table with a dropped column, the leader goes through each new row's cells twice more. Speed was not measured.

**Tests.** The cases of `COPY` in `StatementsAcrossDropsTest`, two of which demanded the refusal and now demand the rows. `ScreeningTest` has those refusals.
