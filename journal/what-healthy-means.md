# What a node may call healthy

**Problem.** An operator's trial replaced the disks of three tablet servers in turn, and went on each time that `/health` gave 200. At default settings that left 62 of 64
tablets without a disk. Health asked whether the node's own replicas had caught up, and a node with an empty disk has none. A sample server had the same hole until the catalog gave
it shards, and for good if they were rebuilt on a third server. A gateway gave 200 from its first catalog on, also while it refused every login.

A node cannot see what is missing from it, so the controllers have to say. These were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| Wait until no replica names the identity that this node replaced. | Nothing is replaced when a machine comes back under a new name and address. A shard also drops a replaced node at once, before its new replica has a row. |
| Give 503 on every node while anything is short of a replica. | One dead server would take all others out of their load balancers, and a restart beside it would never end. |
| Walk the tablets for each probe. | A thousand servers probe once a second, and there are 60,000 tablets. |
| Keep a count for each node up to date with every report. | Each change of a node's liveness touches all its tablets, and a missed case is a false 200. |
| **Count in the leader's rounds, which visit every tablet anyway, and only while someone asks.** | |

**The rule.** Every process waits once for a count in which all replicas that are assigned to it are sound. That covers an old copy of its disk. A folder that began empty also waits
until nothing of its role is short of a replica, since it cannot know whose place it takes. The file `new-disk` carries that across restarts.

**Counts have an age.** A stopped server stays `up` for 3 s, and the leader keeps the replica list of a node's former process until the new one reports. Either would give a
false yes. So a replica counts only on a report of the last 2 s, and each question says how old those reports may be: no older than the process, or than the request to
`/safe-to-stop`.

**Cost.** No node that stores data is healthy within 2 s of its start, and `/safe-to-stop` takes as long. A new local cluster was healthy 0.6 to 0.8 s after its roles were ready, in three starts on a busy machine. Both also wait for a round, which begins every 6.5 s or more at 60,000 tablets. A server that is added
during another's outage gives 503 until the repair is done, and so does a new tablet server while a forgotten table waits for an operator. `/safe-to-stop` [also checks more than replicas](bugs/safe-to-stop-counts-only-replicas.md).

**Tests.** `ReplacedDisksTest` in the simulator, and `HealthTest` on real processes.
