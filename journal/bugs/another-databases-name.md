# A name in another database meant the local table

**Found by** an independent tester (a model).

**How it showed.** `DELETE FROM staging.public.docs` emptied `public.docs`. PostgreSQL's refusal is what guards a script that runs on the wrong connection.

**Cause.** The parser kept only a name's last two parts.

**Fix.** It refuses a first part other than `minitable`, with or without a rate. Stored text is exempt, so views of earlier releases still open.

**Left.** The qualifier of a type or a collation is still ignored, as in `1::foo.int4`. No data depends on that.

**Cost.** None.

**Test.** `SearchPathTest.aNameInAnotherDatabaseIsRefused`.
