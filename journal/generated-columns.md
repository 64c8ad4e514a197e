# Columns generated from the key

## The problem

A site is a part of a URL, and so of the key. Samples by site must name it, and `WHERE host = …` scanned the whole source because nothing tied a stored `host` to the key.
The column has to be addable to a table of billions of rows while it is written, by Java programs too, which know no SQL.

## Where the value lives

| option | verdict |
| --- | --- |
| Store it on the source, as PostgreSQL does | Adding it rewrites every row, and until that ends a reader needs the computed form anyway. |
| Replace the column by its expression when a query is bound | No storage changes. But a sample would cut each URL again, or keep the results in a cache that can be evicted, and the planner could no longer tell that a query groups by a sample's site. DuckDB and Java would both compute it. |
| **Nothing on the source, an ordinary column in samples** | Chosen. Whoever decodes a source row computes it. A block that is older than the column computes it into a bounded cache, and compaction rewrites that block. |

The Java client has no binder, so tablets fill the cells in for its reads. The request carries the schema: a server that restarts while the controllers are down serves reads without a catalog, and would have answered NULL.

## Expressions that can fail

Allowing only those that cannot fail was the first plan. It rules out `split_part(k, '/', 2)::int`, and even `id / 1000` from a `bigint` into an `int`. So a write is refused when its key gives no value, and adding such a column checks the old keys.
The check comes after the column is added, since tablets refuse bad keys from then on, and a failure drops the column again. Meanwhile a bad key reads NULL on every node. A gateway that dies in between leaves it so.
`split_part`, `left`, `lower` and division by a constant are known not to fail, and cost neither the scan nor a check for each write.

## The cost

Samples store the values, and samples by site choose rows by their hashes, while each release binds the SQL anew. `GeneratedColumnsTest` pins values and hashes for a fixed key. It cannot pin all of them: `lower` and `upper` follow the JDK's
Unicode tables, and `AT TIME ZONE` the bundled rules. A release that changes either for a stored key needs the samples of such a table made again.
