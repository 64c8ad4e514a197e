# A write's subquery hid that scales were mixed

**Found by** an independent tester (a model), who retested the fix that gives a write's subqueries one answer.

**How it showed.** `SET s = (SELECT ARRAY[id, n] …)::text` stored `{1.00,1.25}`, where PostgreSQL stores `{1,1.25}`. Before that fix it was refused.

**Cause.** The subquery was replaced by its result before `LostScales` saw it.

**Fix.** `Subqueries` checks the expressions first, so the write is refused with `0A000` again. The cost is not measured.

**Test.** `NarrowRefusalsTest.isRefused`.
