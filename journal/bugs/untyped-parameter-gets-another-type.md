# An untyped parameter got another type than in PostgreSQL

**Found by** an independent tester (a model).

**How it showed.** `UPDATE t SET day = $1 WHERE seen < $1` read its instant as a date, and changed other rows. So did a `DELETE` with `date($1)`. `INSERT … VALUES ($1, $1)` cut the time off both columns.

**Cause.** A parameter takes the type of its first use, and clauses were bound in another order than PostgreSQL's: `SET` before `WHERE`, a `CASE`'s results before its tests, and a common table where it was used.

**Fix.** They are bound in PostgreSQL's order. A write's values are all bound before any takes its column's type, and two types that read a text differently give `42P08`. `date($1)` takes an instant.

**Cost.** A common table with an untyped parameter is bound once more when its statement is prepared.

**Test.** `UntypedValuesTest`.
