# Names that differed only by case were changed in Parquet files

**Found by** two independent testers (models): one in `export`, and one in `import`.

**How it showed.** With `"Url"`, `url` and `url_1`, an export had the values of `url` under `url_1`. An import stored a struct's `ETag` as `ETag_1`, and gave `id` the values of `ID`.

**Cause.** DuckDB ignores case, and makes such names unique without a word.

**Fix.** Both commands refuse them. An import reads the true names from the file's schema.

**Cost.** Such a table is exported through a view that renames a column.

**Test.** `ImportTest.parquetNamesThatDifferOnlyByCaseAreRefused` and `anExportThatWouldMislabelAColumnIsRefused`.
