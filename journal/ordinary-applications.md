# Migrations, dumps and tools

## The problem

A trial of 0.5.0 found that a PostgreSQL dump loaded without its keys while psql exited with 0, that Alembic's second revision failed, and that pgbench, dbplyr's `compute()` and Ibis's `sql()` stopped at their first statements.
Running the programs showed what each needs:

| program | needs |
| --- | --- |
| Alembic | `ALTER TABLE` beside other changes in one block, since all revisions of an upgrade share it. And `UPDATE` of a primary key, which is how it records its version. |
| pgbench | `fillfactor`, `VACUUM`, `ADD PRIMARY KEY` |
| `pg_dump`'s output | `ADD CONSTRAINT … PRIMARY KEY` under views that exist already, and `SET transaction_timeout = 0` |
| Ibis; dbplyr | `CREATE TEMP VIEW` in a block; `ANALYZE` |

## Adding a primary key

Rows are placed by their key, so the table is copied. The question is what happens to writes meanwhile.

| option | judgement |
| --- | --- |
| The atomic reload that blocks have | It locks every key, so its size is bounded, and it erases what others write during the copy. |
| Stop writes with a fence for the whole copy, as PostgreSQL's lock does | Writers would fail after their 30 s on any large table. A fence also lapses with the controllers' leader, so safety would still need the next option. |
| **Copy a pin row by row, and swap only if no row has changed since** | Chosen. The swap's fence already asks every tablet, so its answer gained one timestamp. |

So a table that is being written cannot get a key: the statement gives `55006`, and only after its copy. Dumps, pgbench and loaders have no other writer. The samples are declared again at the swap and backfilled after it.

## ALTER TABLE in a block

It is one more step of the controllers' command that decides the block's rows. That replaced the single alteration that a transaction could hold.

A block cannot use a stored table after altering it. A row with a cell in a new place would have to be staged before the column exists. After an abort the tablets would then report a wider row than the catalog has, which is
how they show a column that the controllers have forgotten, and every later `ADD COLUMN` would be refused. A read could also meet another session's column in that place. So a revision that adds a column and fills it needs two transactions.

A table that the block has made and not yet filled is dropped and made again instead, with no new kind of step. My first version lost that table: both steps were resolved in one catalog, so the second seemed to name the table that
the first had dropped, and the commit left both out. The real Alembic found that at its first run.

## Updating a key

A key's statements are run again one key at a time when a rival has changed a row. That cannot work for a row that moves. So the statement is held as deletions and insertions in a block, whose rule is to fail, and outside a block it starts over.

## Temporary views

They could have lived in the session alone, which needs no controllers. In the catalog, under a temporary name, they follow renames, hold their columns, roll back with a block and are swept with their session, all by code that exists. The price is
40 ms for each, and that one can make another user's `DROP` need `CASCADE`, as in PostgreSQL.

## Timings

`bench/schema-costs`, six runs on an idle machine of 32 cores, with three tablet servers. The table has one tablet at first, and no sample.

| | 1,000 rows | a million rows |
| --- | --- | --- |
| `INSERT … SELECT`, for comparison | 0.05 to 0.11 s | 12 to 16 s |
| `ADD PRIMARY KEY` | 0.5 to 0.6 s | 17 to 21 s |
| `UPDATE` of one key | 14 to 33 ms | 14 to 47 ms |
| `UPDATE` of a tenth of the keys | 0.06 to 0.09 s | 4.6 to 5.8 s |
| a block that adds and renames a column, and updates a version | 0.9 to 2.0 s | 0.5 to 2.2 s |
| `CREATE TEMP VIEW` | 32 to 42 ms | 40 to 58 ms |
| `ANALYZE` | 1 to 6 ms | 1 to 10 ms |

pgbench's built-in script updates one row of its branches in every transaction, and blocks take no locks before their commit. With four clients at scale 1, on a crowded machine, 65 of 100 transactions failed with `40001`, where PostgreSQL would have queued them. Two clients with `--max-tries` finished all 40 of theirs.

The copy goes through one gateway into a table that starts with one tablet, and each row costs a read, by which a duplicate is found. It was not run above a million rows.
