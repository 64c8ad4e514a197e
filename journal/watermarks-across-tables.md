# Watermarks across tables

## The problem

Watermarks seen by a client must never go back. Each table has its own, so a client that read `orders` at 100 could next read
`payments` at 95, and find an order whose earlier payment is missing.

## Options

These were compared on paper; only the last was built.

1. **One watermark for the cluster**, the lowest of all tables. It holds on every connection. But one tablet without a majority, in a
   table that nobody reads, makes every sample stale.
2. **Read at the lowest watermark of the tables that the connection has touched.** It cannot know the next table, and a stuck one holds
   back its reads of the others.
3. **A read waits until its table has reached the highest watermark that the connection has seen.** A stuck table delays only reads of
   itself. Healthy tables are within a tick of each other.

## What was built

The connection remembers that watermark and the tables known to have reached it, so a dashboard on one table pays nothing, and a change
of table costs one more read from the keeper. The wait comes before the query takes its turn at the gateway. Inside the turn, eight
readers of a stuck table would have held up everybody's queries.

The cost falls on an analyst who accepts old answers. A table that has been stuck for a minute used to be readable under
`max_staleness = '1h'`, and is now refused on a connection that has read another. So `on_stale = 'mark'`, which asks for an answer with a
warning in place of a refusal, waits at most a second and then warns. That is the one exception.

Across connections the promise stays one for each table. More would need option 1, or a write to the keeper for every read.
