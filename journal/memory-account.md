# One account of memory for a node

## The problem

A gateway had five budgets, and each left out what was small: statements under 256 KiB, 5 MB for each run, a cursor's current page. A thousand sessions
made gigabytes of that. Tablet servers counted reads, and not their bytes.

## The design

[memory.md](../docs/internals/memory.md) has the uses and their limits. All are in one `MemoryAccount`.

- **Small claims are counted but never refused.** So short statements pass in any crowd, and new cursors are refused once the small claims are too many.
- **Waits form no circle.** Uses have an order, and a statement waits for one only while it holds earlier ones. A claim gives up its bytes before it waits for more, and a use that holds
  nothing grants any one claim. A session that reads two cursors of large rows can break the order, so every wait also ends after a minute.
- **Room comes before the bytes.** A read first asks for at most 64 KiB, which needs no claim. If the tablet says that is too little, it claims room for 1 MiB, and then for 8.
- **Rows at rest lie in spools,** which go to disk when memory is short, and come back in pieces of 32 KiB or one row.
- **Servers refuse, and gateways wait.** A tablet server keeps no queue for memory, since its callers retry `53000` already.

## What lost

| option | why not |
| --- | --- |
| claim a row's largest size before each read | Not built. Reads of a tablet that is down would hold all the room for 30 s. |
| claim room before each later page of a partial query | Built and taken out. 300 slow scans held nearly all of that use while their servers computed, and a result that waits counts against the server's 128 cursors. |
| cancel statements when the collector finds the heap full | Not built. It cannot tell who holds the bytes, and would cut writes in half. |

## Cost

None of it was timed. A read of over 64 KiB takes one or two more round trips, and the tablet reads the first rows again. Rows over 64 KiB are encoded on one core. A claim that changes by
4 KiB takes a lock that the node shares. `GetRequest` and `ScanRequest` have new fields. `minitable_memory_used_bytes` replaces the two gauges of free session and message memory.

## Left

- Sizes are estimates, which is why the account has only half of the heap.
- A page of a partial query or of DuckDB is counted when it has arrived, not before. The candidates of a top list, and the rows of system tables, are not counted.
- A sample server's groups, caches and broadcasts keep their own budgets, as do a tablet server's writes and pins, and a gateway's kept sides and its client.
