# Simulating commits

## The problem

Atomic commits had a [model](atomic-commits.md) without Raft, DDL or forces, and scripted tests that their authors had written. The
[simulator](simulator.md) had a first load of commits and snapshots, and 150 seeds of it passed. But nothing showed that those operations
succeeded, or that a check could fail.

Counting came first, and found that **nine snapshots in ten failed** (5,772 of 6,425). They scanned a follower at once, before it had the pin.
With four tries, seven in ten succeed. No seed sent a part ahead either, since that needs 64 kB and a table has 64 small rows. So the size of a drain
became a setting, from which the two other sizes follow.

## Decisions

| how to conserve a sum | |
| --- | --- |
| The row holds its balance. | Not built. Values would repeat, and every other check relies on a value naming its write. |
| **The row's value names its write, and the write names a balance.** | Chosen. The bank's rows then get all the checks of single keys too, and the excuses of disasters. |

The total is zero and a missing row is zero, so a bank needs no funding, and transfers can insert and delete.

A reload at `READ COMMITTED` conserves nothing: a transfer between its read and its commit is lost, and the table that it erases can hold no lock.
So each change of the reserves also writes one row among the accounts, the mirror, with the reserves' table id and their sum. A reload is conditional on that row.
The same row lets a rival truncate the reserves at any time. A table that is later than the mirror's has to add up to zero.

**Faults are aimed at steps.** A hold lasts 40 ms. So the seed keeps one kind of step back, waits for its first request, and strikes its sender, its receiver or its tablet.

**Old planted bugs run without commits.** Their seeds then outlast changes to commits. Three new ones need seeds, and show that the random checks can fail: with a timestamp below
some hold, the first seed's accounts do not add up. Two more, sums that are not compared and a fix that does not wait, outlasted a few minutes of seeds and were left to their scripted tests.
Each rule's own bug names a scripted test, which no change of timing moves.

## What the planted bugs found

Of 55 bugs, one for each rule, the tests that we first guessed caught 46. One patch was out of date, and three bugs were caught by another test.
**Five rules had no test** where we looked: no lead at the clock's ceiling, a drain that raises the time, a tell that drops a part which is not held, and two
that keep a block's emptied table from being read at an earlier watermark. They have one now.

## What the seeds found

No seed found a partial commit or a broken sum that no report covered.

| seen as | cause | fix |
| --- | --- | --- |
| One seed of 266 never ended. | **A leader spun on its loop** while its log was stuck. A large part's drain entries are equal, so a refused one passed for the one in flight, and was proposed again at once. | It looks at the future, not the list. The virtual world fails a run that spins. |
| One disaster seed of 149 lost a write 97 ms before the listed `lost_after`. | A sample replica lists four branches. Two merges had pushed the fork out, so it guessed the last branch that began early enough. That was the clock's leap: the restored leader had logged a drain before it heard the clock. | The guess steps back over brief branches before a leap, and below open holds. It is still a guess. Keeping 64 branches for each tablet was not tried: the file is written at every fold. |
| A commit failed with `40001` after twelve attempts, in a scripted case made from a seed's trace. | A part that gave up early aborted others before the holds had all answered. That counted as lost rows, so the lead never grew. | It counts as a miss. |
| Commits took 8 s each, long after the faults had ended. | The client's lead faded by an eighth a commit, and each commit waited for it. | It is at most 16 times the last decision's time. |
| Two rivals did not end within 50 s while syncs took up to a second. | Doubling from 40 ms took five attempts of about 7 s. | See below. |

### The lead on slow disks

Two rivals commit eight rows over eight tablets, and every sync takes up to 950 ms. These are virtual seconds until both have ended, over 24 seeds.

| each on top of the last | median | worst | seeds that missed the 50 s |
| --- | --- | --- | --- |
| Doubling | 52 | 68 | at least 4 of 265 |
| Three times the quicker of two misses. Late holds count. No second try in one round. | 41 | 46 | 1 of 429 |
| The first miss counts too, for as long as its stages took. | 34 | 36 | 3 of 192 |
| Twice, not three times. **A leader whose log is slow lengthens the lead itself.** | 18 | 22 | 2 of 276 |

The third step looked better here and was worse in the seeds. It overshot to the limit of 10 s, for which the rival then waited too. The mistake was to learn from failures,
which cost the most just when they are needed. The leader knew all along how slow its log was.

**The limit was then eased.** In the two seeds that were left, one round of the log took 4 to 5 s, and a stage up to 15 s. Two commits that take turns need ten rounds even if nothing misses,
while the 50 s had been chosen for single writes. So each rival now has the limit to itself. A commit over many tablets can still take 30 s on such disks.

## Where the simulator was wrong

- **Outcomes were left in the catalog** (7 of 414 seeds, all with disasters; one was examined). They had a part in a forgotten table that could not be recovered, and
  are rightly kept until it is discarded. The operator now discards it.
- **A write on a sound tablet was lost after a force** (1 of 44 seeds that were made to force a home which was behind). It was a part dropped in doubt, and
  `minitable.lost_writes` listed it, as the manual says. The checks had taken only the notice for a force's report.

## Runs

Each change shifts what a seed does, so the general runs began at seed 0. Some were stopped early.

| commit | seeds | failed |
| --- | --- | --- |
| The first with a bank | 266 | 1 spun, 4 slow rivals, 1 outcome left |
| `aeccfbd8`, disasters only | 149 | 1 late `lost_after`, 6 outcomes left |
| `236411a5` | 431 | 5 slow commits |
| `8f55042e`, before a rebase | 429 | 1 slow rivals |
| `a981a143` | 192 | 3 slow rivals |
| `a981a143`, forces only | 44 | 1 part in doubt |
| `4af351fe`, before a rebase | 276 | 2 slow rivals |
| `53af7a18` | 260 | 0 |
| `9e608b4a`, in `SimulationTest` | 266 | 0 |
| `9e608b4a`, from seed 2,000,000 | 123 | 1 false alarm, traced below |

The 260 seeds on `53af7a18` had 58,044 commits that succeeded, 195 of them reloads and 926 under a stopped clock, and 54 splits under a hold.
They checked 88,716 sums that balanced, and 1,080 that a report excused. A history is checked again before each disaster, so some sums count twice.

A seed with commits took about 5 CPU seconds on a crowded machine, and its profile is flat. The goal of 10,000 seeds was not reached, and a fault of one seed in
a few thousand would probably have been missed.

## Not covered

- The gateway's spool and SQL. Blocks are made from the client's and the controllers' calls.
- Views, and `ALTER` during a commit. Backups are there only as pins.
- Parts of over 1,024 keys, and the bounds on locks.
- A sum after a disaster is excused by any reported write to its tables. The checks of single keys stay exact.

## Three seeds that were traced later

Of 1,600 more seeds from 3000000, on `255f98a1`, 1,598 passed. None of the three failures lost data. Each was traced by printing from a copy of that commit, and has a scripted test that fails there.

| seed | seen as | cause | fix |
| --- | --- | --- | --- |
| 2000059 | A loss was listed half a minute after a force. | We had guessed at a coordinator's old routes, and they were current. Two forced tablets had **merged**, so the home key's history had a higher id than its tablet, which is how a force since the hold was known. | A part's leader logs with the hold how many abandoned tablets it knows of. Only more than that counts as a force. |
| the same | Four more followed. | A listed part passed for a sign that its tablet had lost decisions. | Such a loss says that it took only parts. |
| 3000924 | A sample was set aside. | A tablet that never started was made again. A sample server told that from a force by whether any band had been ready. It was drained just then, and first saw the catalog in which the *new* bands were ready. | The catalog names the abandoned tablets that never started. |
| 3001520 | Commits did not resume within 50 s, with syncs of up to 838 ms. | It was not the commits. **The leader balancer never came to rest:** 106 elections of 15 tablets. A handover took seconds, and counted for the old leader meanwhile, so each pass mended the same imbalance again. Each new leader of a home aborts what it holds. | A tablet that is being handed over counts for its successor. That passed the seed, but on such disks most handovers fail and are tried again, so a server whose syncs take over 250 ms now declines them. |

The coordinator could count the abandoned tablets instead. That was built first, and failed its test: a Java client hears of all tables' forces in one list, and can learn the new route from a redirect.
A sample server could also just ignore bands that are ready only after a replacement. It would then drop the last copy of a write if it had missed two catalogs round a real force.

A false listing remains possible if another tablet of the home's table is forced while a part waits, and the home has absorbed a forced tablet before.

Seed 4900091 on `6afe9531` did not become whole after a rollback. A held part's home was in a forgotten table, so its own table's watermark stood still, as the design says it must. The simulated operator dealt with
forgotten tables only once the cluster was whole. It now does so earlier, and discards one that had been dropped and cannot be recovered, as the manual says. Nothing tells an operator that a watermark waits for that table.
