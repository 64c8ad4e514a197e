# A kept plan ran with stand-ins for its parameters

**Found by** an independent tester (a model).

**How it showed.** From its second run, a prepared `INSERT … VALUES ($1, format($2, $3))` stored the bare layout, and
`SELECT … WHERE id = $1 LIMIT $2 OFFSET $3` ignored both clauses.

**Cause.** The gateway keeps the plan of a statement for one row, which it binds without values. Where the binder needs a
value, it then makes a tree that is fit only to be described. The gateway ran that tree.

**Fix.** `PlainSyntax` lists the forms that bind alike with and without values: parameters alone, in casts, in `CASE`, and
under a few operators and functions. Nothing else is kept, nor is a read through a view. A list of the binder's stand-ins
would have had to grow with the binder, and the bound tree cannot show them: `format($1)` becomes just `$1`.

**Cost.** Other statements are bound for each run, as unprepared ones are. They still join batches. Not measured.

**Test.** `PreparedAsPostgresTest.everyRunUsesItsOwnValues`.
