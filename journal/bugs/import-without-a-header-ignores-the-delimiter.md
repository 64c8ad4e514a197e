# With --columns, import detected no delimiter

**Found by** an independent tester (a model).

**How it showed.** `com.a/;12,50` was stored as `com.a/;12` and 50.

**Cause.** The delimiter was found only by the names in a header.

**Fix.** Without one, it is that which gives each of the first 200 rows a value for each column. If two do, the import asks for `--delimiter`.

**Cost.** A file with a comma and a semicolon in every row now needs that option.

**Test.** `ImportTest.withoutAHeaderTheDelimiterIsFoundOrAskedFor`.
