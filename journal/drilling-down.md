# Looking keys up in joins

## The problem

A sample cannot answer for one site, and the source could only if the site was a constant range of the key. A join to two constant URLs scanned the whole table, and so did one site's links joined to their targets. The scan limit refused both, so `auto` had nothing to fall back on.

## Options

| option | verdict |
| --- | --- |
| A join operator that looks up each batch of its left side | Needs a second implementation of outer joins, `NOT IN`, `LATERAL` and correlated subqueries, in both final steps. |
| Replace the small side by its rows, and add `key IN (…)` | A list of 100,000 constants is bound, printed and sent to each tablet, and a key of two columns becomes a cross product. |
| **Leave the query alone, and narrow its scans** | Chosen. Each join or subquery makes a demand, which is carried down to a scan. The other side is run first, and each of its rows is turned into key ranges by the code that handles constants. |

Too many keys cost only time. So the other side may be replaced by anything that has at least its values, which disposes of `LIMIT` among ties, `HAVING` and correlation. One rule then covers equalities, ranges, `LIKE` on a computed prefix, and a generated prefix.
NULL is the trap: `x NOT IN (SELECT …)` depends on rows that match nothing, if `x` or one of them is NULL. Only key columns are narrowed there, and a supplied NULL asks for all.

## One timestamp

Both runs of the small side must see one snapshot, and a snapshot pins tablets before the keys are known. Pinning takes two log entries for each tablet, which for a large table is far more than the query. Above 32 tablets the lookups
first run unpinned, to guess the tablets, and then again at the snapshot. If a write has moved a key to a tablet that has changed too, the query starts over and pins everything.

## A wrong guess: a range is as cheap as a key

On 500,000 rows in 8 tablets, on cores that other work shared (single runs, so only the orders of magnitude count):

| other side | time |
| --- | --- |
| 41,667 whole keys | 1.0 to 1.3 s |
| 83,000 empty ranges, each a request or a piece of its own | 19 to 23 s |
| the same, 1,024 to a request and 128 to a piece | 12 to 16 s |

I did not profile what is left. A range opens a cursor on each stratum, which is the likely cost. So a range counts as ten keys, and a lookup has a budget that grows with the tablets that it saves. Past that, the table is scanned as before.
Constant lists of over 256 ranges used to be read as the one span around them, and are now read range by range.

The scan limit counts how often the ranges cross into another tablet, not how many tablets they touch. That is an estimate of their volume, so a thousand small ranges pass and a list of all hosts does not.
A lookup's budget is a `LIMIT`, which that limit lets pass. So at first a join of two whole large tables read up to a million rows, only to be refused. Beyond 5,000 rows a lookup now has to pass the limit as a whole scan would.
