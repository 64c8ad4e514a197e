# A later overload changed what views, functions and defaults meant

**Found by** an independent tester (a model).

**How it showed.** An admin's view called `kb(bigint)` on an integer. An analyst defined `kb(integer)`, and the view, and the admin's `INSERT … SELECT`, gave her value. Her `format_type(int, int)` took calls of the system's. `DROP FUNCTION` left defaults that failed every insert.

**Cause.** Stored text was bound anew at each use, among all users' functions.

**Fix.**

| calls in | rule |
| --- | --- |
| a view or a function | They are resolved among the functions that it recorded when it was made, whatever the reader's path is. Those records existed already, to guard `DROP`. |
| a statement | Only one who could replace a function may add another of its name and number of parameters. The controllers check that. Nobody may for a function of the system. |
| a default | A column records only text. So a new function is refused if it would change which ones a default calls, and a drop needs `CASCADE`, which removes the default. |

**Rejected.** Preferring the older owner's overload without an error: a call would silently mean another function than in PostgreSQL. Recording a default's functions in its column: that needs a new field in every copy of a schema, and leaves older defaults as they are.

**Cost.** Three refusals that PostgreSQL does not have. The gateway checks defaults, so a default that is set in the same instant as its function is dropped or overloaded can still escape.

**Test.** `StoredCallsTest`.
