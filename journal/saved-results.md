# Saved results, temporary tables and owners

## The problem

Recrawls overwrite rows, so last week's totals were gone unless someone had copied them out. An analyst could not make a view or upload a list of URLs, and even an admin could not insert an estimate.

## Temporary tables

| option | verdict |
| --- | --- |
| Rows in the gateway's memory | They die with it for free. But `INSERT`, `COPY`, `UPDATE`, `ON CONFLICT` and `ALTER` would each need a second implementation, and a long list would take the memory of queries. |
| **An ordinary table, whose name holds its gateway and a random number of its session** | Chosen. Every statement works unchanged, and so do joins with samples. Making one costs a change of the catalog. |

A session that ends cannot be trusted to drop them, since the controllers may be away. Each gateway sweeps up those without a session, its own at once and a dead gateway's after 20 s more. A gateway that was only paused longer
loses its tables while their sessions live. Such a session keeps the name as missing, so that `DELETE FROM docs` never falls through to the lasting table that the temporary one hid.

## Rights

`GRANT CREATE ON SCHEMA public` is PostgreSQL's own spelling. A fourth kind of user would not do, since a writer may or may not have it. An owner is a name and the role's random id, so a namesake inherits nothing.
The controllers check ownership as they apply a change: commands name their tables, and a name can pass to another's table after the gateway has looked. Unlike in PostgreSQL, `CASCADE` does not drop another user's view.

## What may be saved under a sample

`CREATE TABLE AS` saves whatever the query shows. `INSERT` into a shared table takes aggregates only, because a forgotten setting would otherwise copy 1% of the rows and report success.
