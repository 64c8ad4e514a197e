# Harmless forms of `set_config` and of intervals were refused

**Found by** an independent tester (a model), who retested the fixes of small wrong answers.

**How it showed.** `SELECT * FROM set_config(…)`, `SELECT set_config(…) WHERE true` or `LIMIT 1`, and `'3 days'::interval day` began to fail with `0A000`.

**Cause.** The new refusals took in any condition or limit, and any unit inside the string.

**Fix.** `Effects` allows a literal `true`, a positive literal limit and a call that is alone in `FROM`. The string may repeat the qualifier's unit.

**Left.** Other conditions that always hold, and strings with other units, are still refused.

**Test.** `NarrowRefusalsTest.isAnswered`.
