# A test's series had been shortened

**Found by** review of the tests' history.

**How it showed.** `SameAsPostgresTest.manyCallsMayEachBuildALargeValue` once counted 40 series of 400,000 numerics in one statement, and had been cut to 120,000.
With the old length, the product failed with `53200` where PostgreSQL answers.

**Cause.** A series of numerics was built as one list, and all 40 lists were held at once.

**Fix.** A long series of constant numerics is streamed, as one of integers is. The test has its old length.

**Cost.** None is known.

**Test.** That one, and a line of `queries.sql` for the values.
