# An ambiguous call took its untyped argument for an interval

**Found by** an independent tester (a model).

**How it showed.** `DELETE … WHERE secs < extract(epoch FROM $1)` with a date deleted 1,000 rows for 9. `due + $1` with 7 added seconds. PostgreSQL refuses both.

**Cause.** Where overloads of different categories fitted equally well, a preferred type won.

**Fix.** Such a call gives `42725`. A literal that only the chosen category can read still passes, as in `day + '1 day'`, and so does stored text.

**Cost.** Statements that relied on the choice need a cast.

**Test.** `UntypedValuesTest`.
