# The time of the tests

**The problem.** `.ci/run` may take 40 minutes on 32 cores, and took 55 to 68. The installers ran for 3 minutes, the build and the unit tests
until minute 11, and `lab` until 17. Only then did `acceptance` begin, five classes at a time, for more than 35 minutes.

**Where the CPU goes.** A test's cluster is ten nodes and four or five DuckDB workers, each a JVM. Starting one for three small tests (`JdbcTest`) took
106 CPU-seconds, of which the optimizing compiler (C2) had 28. Its cost is larger than that, since the code that gathers its profiles is slower too.
A cluster with samples then uses more than a core for as long as it runs. The logs of a start show no fixed wait that could be cut.

## Options for the nodes

These are CPU-seconds of the whole tree of processes, on 8 cores of their own at 91271f74. The machine's other cores were overloaded, and the same run varied by
a quarter, so small differences say nothing.

| test, one run each, the last three side by side | the product's options | `-XX:TieredStopAtLevel=1` |
| --- | --- | --- |
| `JdbcTest` | 106 | 59, and 75 in a later run |
| `CrowdsTest.manyLookUpLargeRows` | 247, in 148 s | 159, in 97 s |
| `OperationsTest.aLoadedTableMerges…` | 535, in 157 s | 254, in 92 s |
| `SameAsPostgresTest.expressionsHave…` | 428, in 196 s | 321, in 158 s |

The slow Vector API was feared, but no test's sample is large enough for it to matter. Each further option was added to that one, in two rounds of `KeylessTablesTest`:

| option | first | second | taken |
| --- | --- | --- | --- |
| none | 78 | 102 | |
| `-XX:ActiveProcessorCount=32`, for 8 | 69 | 99 | No. Threads that are sized for a large machine cost nothing, so capping them would gain nothing. |
| `-XX:+UseTransparentHugePages` | 78 | 105 | No. |
| `-XX:+UseSerialGC` | 67 | 87 | No. The tests of memory would run on a collector that the product avoids. |
| a static archive of 13,784 classes and lambdas, for nodes only | 60 | 97 | No. It needs a training run, 22 s to dump, and jars first on the class path. |

The AOT cache was not tried. The workers take about 11 of a start's 60 seconds, and keep their options.

## What was chosen

- The installers run beside the build, which is the longer of the two. So they stay in series, and need not share the locks of apt and micromamba.
- The tests run in four parts, two at a time: `units`, `lab`, `load` and `acceptance`. Each is a Maven of its own, since one reactor makes a module wait for the tests of all
  that it depends on. They call `jar:jar surefire:test` and no phase, so they rewrite nothing that another reads.
- `load` is the classes marked `@UnderLoad`: the main job, the promises, and the crowds and floods. Their nodes keep the product's options. They are long, and most come late in the alphabet.
  Surefire has no order by a list, so a part of their own is also how they start first.
- The nodes, commands and test JVMs of the other classes have no C2. That includes five classes of faults and operations with a light workload, which restart their nodes often.

## The first run in parts

It was of 33bde9ad, with nine classes of `acceptance` and four of `load` at a time. It had only 17 to 22 of the 32 cores: other work shared the machine, and the host took 10 to 27% of it.
The build and the installers together took under 5 minutes. It was stopped after 31, with 57 of 143 acceptance classes and about 90 of `lab`'s done. So **its time says little, and the gain of the overlap has not been measured.**

| part | CPU-seconds after 27 minutes, without most workers | a guess for the whole |
| --- | --- | --- |
| `acceptance` | 10,600 | 27,000 |
| `load` | 7,600 | 10,000 |
| `units`, with the build | 4,400 | 6,000 |
| `lab` | 3,200 | 6,000 |

With the workers that makes about 50,000, which is 32 minutes with 30 real cores, and over 40 with fewer than 23.

- **One test failed.** The demo sizes its load to all the cores, and a million rows did not fit in its three minutes. It now runs with the product's options, before the other classes of its part. Then it passed in 88 s on 16 shared cores.
- `units` had under three cores with three forks, and was still in `query` at the end. It now has five.
- The longest classes were `CrowdsTest`, `StoredFormatsTest` and `SmallHeapTest`, each unfinished after 15 minutes or more, and `OperationsTest`, `CommandLineTest` and `FearedFailuresTest`, with 15 to 16. None has been split.
- The threads for sockets and ticks of controllers and tablet servers took a third of the CPU of `acceptance`. Ticks cost by the second, so more clusters at once waste more.

If more is needed, the serial collector and the archive are next, and then the workers' C2.

## The second run, and why the parts now go in pairs

A clean clone of e8e63cd5 took **44 minutes,** of which the build had 6.5. All four parts ran at once, with thirteen clusters, beside 4 to 10 cores of other work. The load average was 170 to 280.
No test was skipped. Five failed, and the last three classes of `lab` were stopped, to run again on the mend of the first.

| test | cause |
| --- | --- |
| `LostHistoryTest.aClientKeepsApart…` | A real fault: [one stuck request held up its tablet's other keys](overloaded-servers.md#what-it-got-wrong). |
| `OverloadTest.aBuildThatOutlasts…` | Its first and smallest query took 18 s. |
| `ExpiryTest.aLargeDelete…` | A `DELETE` timed out across a restart of all tablet servers. |
| `CrowdsTest.threeHundredAnalysts…` | One of 300 cursors got `53000`. |
| `ConsoleTest.aBrowser…` | One of its four queries showed no result. The test did not print why, and now does. |

The last four look like the load, though none was traced, and none had failed with five clusters at a time. So the real processes now wait for `units` and `lab`, and eight clusters run at once. No test's limit changed.
**That arrangement has not run whole.** It does the same work with less overlap, so it is unlikely to fit in 40 minutes.

## Two flaky tests

- `IdleResultsTest` gives a worker 3 s to fill a spool, and missed that once at a load average of 100. The test is unchanged. The unit tests now have a higher priority than the other parts.
- `PromisesTest` once had four nodes stopped by a signal that it does not send. **No cause was found.** The harness signals a process only if its arguments hold the node's data folder, which is
  a fresh temporary one, and nothing in the repository signals by name or by port. Other work shared that machine.
