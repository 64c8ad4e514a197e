# Appending to an array changed the text of its elements

**Found by** an independent tester (a model).

**How it showed.** `array_to_string(amounts || 1.234, ',')` gave and stored `1.500,1.234`, where PostgreSQL has `1.50,1.234`.

**Cause.** The array is cast to the larger scale, and `LostScales` looked for mixed scales only in single values.

**Fix.** The text of a concatenation that widens a numeric array's scale is refused with `0A000`, as the manual says.

**Cost.** A cast that the user wrote looks the same, so the text of `amounts::numeric(10,3)[] || 1.234` is refused too.

**Left.** Arrays of integers that are joined to numerics, and arrays of two scales in `CASE`, `coalesce` or `UNION`, were not examined.

**Test.** `NarrowRefusalsTest.isRefused`.
