# A prepared `SELECT *` gave values under other columns' names

**Found by** two independent testers (models).

**How it showed.** A driver prepared `SELECT * FROM items WHERE id = $1` by itself. After the manual's recipe for changing a type
(add, fill, drop, rename), the price came under the name of the cost, for as long as the connection lived. `RETURNING *`, swapped
names and a table made again did the same.

**Cause.** A prepared statement is bound anew for each run, and was checked against its first description by the columns'
types alone.

**Fix.** It is checked by names and by the stored columns' modifiers too, as in PostgreSQL. A difference gives `0A000`,
"cached plan must not change result type", on which pgjdbc prepares again.

**Cost.** A driver that does not prepare again, such as psycopg, now gets the error that PostgreSQL would give it.

**Test.** `PreparedAsPostgresTest.valuesStayUnderTheirNamesThroughChangesOfTheTable`. Its first form passed without the fix:
pgjdbc drops its prepared statements after DDL on the same connection, so the DDL has to come from another.
