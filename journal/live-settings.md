# Settings and certificates that change while nodes run

## The problem

Every setting was a `--set` option, read once. In a trial of 363c5914 a rolling restart took 8.6 s a node, which makes 90 minutes for
600 servers. That was the price of slowing a backup in an incident, of putting off a repair, and of each of the three steps to a new
certificate authority.

## Where the values live

| option | for | against |
| --- | --- | --- |
| A file on each node, read again on a signal, as in PostgreSQL | It needs no controllers. | Somebody must copy 600 files, and nothing refuses a bad value before the first node takes it. |
| The gateway calls every node | It is the least code. | A node that is away, or is added later, never hears. |
| A replicated object of its own | A change would not resend the tables' definitions. | It needs its own polling, its own file on each node, and its own rules for controllers that come back from old copies. |
| **A map in the catalog** | Every node already follows the catalog, saves it, and reminds controllers that have forgotten it. | Each change sends the whole catalog to every node, as a change of a password does. |

Only the last was built. A node applies the settings of its saved catalog before its roles start, so it keeps a slow pace through a
restart even while no controller runs. Each name is a subject of its own when two histories of the controllers are joined.

The leader judges a change, and logs the value in its usual spelling. Applying it needs no list of settings, so a later build can add
a setting or widen a range without a new format. A node passes over a name that it does not know. The leader takes one change at a time,
since `max_cursors = 500` and `max_queries = 200` each fit the defaults, and not each other.

## Which value wins

In PostgreSQL the command line beats `ALTER SYSTEM`. Here it is the only other source, and stands where PostgreSQL's file does. If it
won, just the settings that an operator had cared to tune could not be changed. So `ALTER SYSTEM` wins.

The controllers know neither a node's command line nor the defaults that follow from its memory. So `minitable.settings` asks each node,
and shows what is in use, not what ought to be. Nodes that agree share a row, so the odd one out is easy to see.

## What is live

38 paces, limits and delays. Nodes take a change at different moments, so nothing is live on which they must agree, or on which a promise
rests: ticks, the count of replicas, the retention of samples, the reserves of disk, and the places where backups may go. Sizes of memory
and counts of threads are not live either. They are built into pools, caches and worker processes, and a wrong one would end every node at once.

A part reads its setting from a map at each use. Only throttles are told of a change. Reading at each use is not enough for them: a
piece of 2 MB at 16 kB a second has booked a wait of two minutes, which a mended pace must end. So a throttle rescales the waits that have
begun. `LivePacesTest` starts each kind of work at a byte a second, and demands that it ends within seconds of the change.

## Ranges

A slip now reaches every node, and outlasts a restart. `controller.split_bytes = 512`, without its unit, would cut every table into
single rows. So each live setting has a range, which binds only `ALTER SYSTEM`.

The first guess was one floor of 16 kB a second for all paces. The test of a shard's copy showed that to be wrong: a piece of 448 kB is
paid for while its call waits, the call gives up after 5 s, and the copy fails. That floor is now 4 MB, and those of tablets' moves and of
sweeps were raised with it. They come from the sizes of the pieces, not from a measurement.

Two pairs can contradict each other: `outage_patience` under `repair_after`, and `max_cursors` over `max_queries`. A pair is judged only
once its first member has been set by `ALTER SYSTEM`. Otherwise `repair_after = '1h'`, the likeliest command in an incident, would be
refused because of a default. For a member that was not set, the leader goes by its own `--set`, which another node may not share. Neither
contradiction harms data.

## Certificates

Each process, a Java client too, reads its three files every second. A signal or a SQL call would not reach Java clients, and tools
that replace a mounted secret send neither.

A new set is taken only after a TLS handshake with itself in memory. That one rule finds the key of another certificate, an authority
that did not sign it, and a date outside its life. Building the contexts finds none of these. It also makes it harmless that three
files cannot be replaced at once. Demanding a handshake with the previous set too was considered, and dropped: a client that missed one
step of a change of authority would then be stuck until its restart.

Two things were in the way. The JDK's HTTPS server takes no new context once it has started, so it gets one that forwards. And the console
logged in to its own gateway by the `ca.crt` on disk, so a broken file would have shut the console of a node that was otherwise well.
It now trusts the certificate in use.

## Costs

- There is no value for one node or zone alone, except by `--set` and a restart.
- Open connections outlive the authority that admitted them.
- A backup's pace takes hold after the rows that it has already booked, which is 2 s a worker at the floor, for small rows.
