# Numerics without a whole digit could not be read, or made invalid JSON

**Found by** an independent tester (a model), on real processes.

**How it showed.** A `numeric(8,8)[]` that held 0.00000001 failed every read with `22P02`. A `numeric(38,38)` became `.5` in text and JSON.

**Cause.** The element reached DuckDB as `1E-8`, which it refuses for that type. And it prints no leading zero for such a type, which we mended by
widening the type, unless it was the widest.

**Fix.** Elements are spelt without an exponent, and the zero is put into the text. **Cost.** None.

**Test.** The table `fractions` in `LargeTablesTest`.
