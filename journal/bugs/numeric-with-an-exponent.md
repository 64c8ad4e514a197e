# A text with an exponent was misread as a numeric

**Found by** an independent tester (a model).

**How it showed.** A computed `'9.9999e2'::numeric(4,1)` gave 999.9 in place of `22003`, and `INSERT … SELECT` stored it. Comparing 25 texts at the edges with PostgreSQL found worse:
99 written with many leading zeros and `e42` gave 0, and `'5e-2'::numeric(2,2)` was refused as bad syntax.

**Cause.** Java's body declined texts with an exponent, so DuckDB's cast to `DECIMAL` read them. An earlier guard compared the text as a double with the type's limit, which saw neither the rounding nor the lost digits.

**Fix.** `Casts.readNumeric` parses exactly, rounds, and then checks the range. Both engines call it, for texts and for the printed digits of floats and quotients. The guard is gone.
DuckDB still reads plain digits that leave room for a carry, so that a scan of ordinary prices does not call back into Java for each row.

**Cost.** On the source, texts with an exponent and types with under two whole digits take a callback. Not timed.

**Test.** `NumericCastsTest`.
