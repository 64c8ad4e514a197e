# Six smaller faults of 0.5

Testers (models) found these on real processes.

| how it showed | cause | fix | what lost |
| --- | --- | --- | --- |
| A table that was restored under a new name deleted the recovered rows. | The copy kept its expiry. | A copy has none, and a notice says so. | A suspended rule, which would be a new state of every table. |
| Rows with `timestamp DEFAULT now()` expired at once west of Greenwich. | A time without a zone was read as UTC. | It expires once it has in the westernmost zone, 12 hours later. | Refusing such columns, which leaves existing tables to lose rows. Storing a zone, which writers need not share. |
| One analyst's temporary tables ended a gateway of 2 GB in six minutes. | Kept plans, idle sessions and cursors each held a whole catalog of 2.8 MB. | A version of the catalog shares the unchanged tables and views of the last. A plan holds only which of its tables have samples. The heap then stayed at 19 MB through 900 changes. | Mending each holder by itself, since the next one would bring it back. |
| Twenty seconds of 503 from S3 failed a backup. | The SDK's eight attempts took five seconds. | A request is repeated for about 100 s. So a wrong endpoint now takes as long to fail. | Letting the gateway try again, which starts the whole backup over. |
| A node did not start with a `noexec` or read-only `/tmp`, and a clean stop had the status 143. | Libraries unpack their native code there. | They then use the data folder. A clean stop gives 0. | Always using the data folder, which may be full or `noexec` itself. |
| A node on one core got the serial collector, and a tablet server's exceptions had no stack traces. | The options tuned G1 without choosing it. The trap limits make the JVM take every exception for a frequent one. | `-XX:+AlwaysActAsServerClassMachine` and `-XX:-OmitStackTraceInFastThrow`. | `-XX:+UseG1GC`, with which a JVM does not start if the operator names another collector. |

**Left.** The trap limits cost 10 to 13% of a write's CPU, and [more than halved the worst age](../a-thousand-servers.md) at a zone's return. They stay until both have been measured side by side.

**Tests.** `RestoreTest`, `ExpiryRuleTest`, `CatalogTest`, `PlanCacheTest`, `VerifiedUploadsTest` and `SupervisedNodeTest`. They were not run against the old code. The testers' scripts for all but the first and the last row, which failed on 0.5, now pass. The stack traces have no test.
