# A whole restore took tables from their owners

**Found by** an independent tester (a model).

**How it showed.** A restored user got `42501` for her own table, view and function.

**Cause.** Restored roles get new ids, so that a dropped user's open connections stay refused. What they owned kept the old ones.

**Fix.** What a saved role owned goes to the role that has its name after the restore. What a dropped role had owned stays nobody's.

**Cost.** None.

A tester of the fix (a model) found that a restore with `table_name` still did so. It now maps the owner too.

**Test.** `RestoreTest.aWholeRestoreGivesUsersTheirTablesViewsAndFunctionsBack`.
