# Array elements lost their control characters

**Found by** an independent tester (a model).

**How it showed.** An unquoted element that began or ended with ESC was stored without it. Such characters also passed beside numbers, booleans and dates, and an array cast to text left a vertical tab unquoted.

**Cause.** `String.trim`, and tests like it, take everything up to U+0020 for space. DuckDB's `\s` lacks the vertical tab.

**Fix.** The readers of values share `Spaces`, which has PostgreSQL's six characters.

**Cost.** A number or a date beside a control character is now refused.

**Test.** `StoredValuesTest.controlCharactersAreNotSpace`.
