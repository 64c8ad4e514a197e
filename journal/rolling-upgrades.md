# Upgrades without a stop

## The problem

Each of the first three releases needed every node and Java client stopped. In a trial from the second to the third, the first new tablet
server never became healthy, and with the second every tablet was unavailable. Both builds called themselves `0.1.0-SNAPSHOT`.

The check of the protocol version was all that kept this safe. Tablets' entries had gained four fields under one format number, which an old
replica would have skipped. The controllers logged requests, and ids were given out at apply, so a changed rule gave later tables other ids. That
had already swapped tables once, and each release's rules had to stay in the code.

## Controllers log outcomes

| option | why not, or why |
| --- | --- |
| Keep requests, and gate each change of a rule | It rests on noticing that a change is one. The swap came from a change that nobody noticed. |
| Rewrite each command to decide first, with one in flight | About 3,000 lines by estimate, and again for each new command. Watermarks would queue behind other commands. |
| Run on the real state, record, and undo | Each command would redo and undo all those in flight, and every index needs an inverse. |
| Let the leader's state run ahead | Every read would see changes that may never commit. |
| Compare whole snapshots | Merely taking hold of one costs 28 ms at 60,000 tablets. |
| **Run on a second copy, and log what changed** | No rule was rewritten, and commands still pipeline. |

Only the last was built. The copy is the *draft*. Small parts of the state are compared by one generic function on messages, so a field that is added to
the catalog needs nothing. The directory, the annals and the remembered requests record each put and removal, and plug-ins list their own.

Three things followed.

- The log can refuse an entry under overload, after the draft has gone on. So each entry names the one before it, and has no effect after any other.
  The leader then copies the committed state again.
- `TRUNCATE` was a few bytes, and its outcome has every tablet. Outcomes are cut into pieces of 8 MB, and take effect with the last.
- The first plan was to copy the state at each takeover. That takes 0.7 to 0.8 s at 60,000 tablets, with watermarks standing still. So followers keep
  their drafts in step. A leader that is deposed and elected again at once still pays it.

### Cost

One process, 1,000 nodes and 60,000 tablets, each command run both ways in turn. Times are thread CPU on cores that were shared with other work, so
only their ratios count. Ranges are over three or four passes.

| for each | on the loop, as a request | on the loop, as an outcome | on the draft's thread | bytes logged | bytes allocated on the loop |
| --- | --- | --- | --- | --- | --- |
| tablet reported | 19 to 20 µs | 14 to 16 | 16 to 20 | 188 → 197 | 4,900 → 3,400 |
| lineage reported, with all 16 branches logged | 20 to 29 | 16 to 24 | 18 to 29 | 115 → 483 | 4,200 → 4,300 |
| lineage reported, with only its times logged | 20 to 29 | 16 to 23 | 18 to 28 | 115 → 161 | 4,200 → 2,500 |
| tablet created | 7 to 15 | 4 to 9 | 6 to 9 | 144 → 235 | 2,900 → 3,300 |
| raise of the clock's ceiling, twice a second | 2 to 3 | 20 to 28 | 30 to 33 | 15 → 48 | 3,200 → 8,900 |

The second row was a wrong guess: that a lineage's record is as large as its report. Reports carry one branch, and the witness keeps up to 64.

So the loop is a little cheaper than before. A controller holds its state twice, and applies it twice, on two threads.

### Checks

The commands of 19 released logs are run on a draft, and their outcomes stored on another state. The two must be equal after each command, and end where
the release did. Every simulation ends by comparing each controller's draft with its committed state, since a change that goes unrecorded
would otherwise be silent.

The rules of the first three releases stay, because their folders must still open. No more will be added.

## Unknown fields

| option | why not, or why |
| --- | --- |
| Raise a format number with each change | It had been forgotten four times. |
| Ask the parsed message, by reflection | It builds a map for each nested message, on the path of every write. |
| Parse without unknown fields, and compare sizes | It misses enum values, and raises false alarms on bytes that were joined by hand. |
| **Walk the bytes against a table of field numbers** | Exact, and it names the field. |

The walk adds 40 to 110 ns to the 130 to 260 that an entry with one mutation takes to parse. A mutation costs over 200 µs in all.
The same walk reads a field's `since` option, so gating a command takes one annotation, and costs nothing outside an upgrade.

Strictness makes a deleted field dangerous. A comparison with the three releases' definitions found removed numbers only in messages that are never stored.

## The cluster version

It is in the catalog, which every node saves already, and of which nodes remind controllers that went back in time.

With one step, a tablet's leader could hear of the raise and send a new entry to a follower that had not saved it. An old build would then open that
folder, and halt in the middle of it. So the version first becomes *required*, which only turns old builds away, and *active* once all nodes have saved that.
A node that is down blocks the call, since it may have gone back meanwhile.

At first each heartbeat named its build, which took a settled server from just under 200 bytes a second to 212. Now each leader is told once.

The handshake compares ranges and nothing more. Choosing a version for each connection would cost a round trip, and would not help: a log entry outlives
its connection.

Functions are gated in the binder and not where fragments are sent, because views, defaults and generated columns carry them to other nodes as text.

## What is shown, and what is not

`RollingUpgradeTest` builds a later release from patched sources and message definitions. Nine nodes go to it, back, and to it again, three at a time,
under checked writes and dashboards, with no failed write and no missed answer. Then the version is raised.

Its first form restarted the dashboards' own gateways too, and missed 203 answers, all for a closed or refused session. The workload's analysts do not
reconnect and repeat. Now their gateway is upgraded before the load begins, and the other one is queried after each step.

No two real releases have run together, since 0.4 is the first that can. Nothing forces a new field to have `since`. If it is forgotten, an older node refuses
the message or halts, and does not diverge.
