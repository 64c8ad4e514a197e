# `date_trunc` and `age` were wrong in the hour that autumn repeats

**Found by** an independent tester (a model), on real processes.

**How it showed.** `date_trunc('hour', ts, zone)` with the zone in a column made one bucket of the two hours. `age` of two instants in that hour differed from PostgreSQL's.

**Cause.** A computed zone had its own copy of `date_trunc`, without the rule that keeps the offset. `age` took its sign from the local times, where PostgreSQL takes it from the instants.

**Fix.** Constant and computed zones share one rule. `age` borrows a month as PostgreSQL does, odd as its result is.

**Cost.** In a zone with summer time, a panel that groups by a field of `age(now(), ts)` scans again at each refresh.

**Test.** `AwkwardPanelsTest.theHourThatAutumnRepeatsIsTwoHours`.
