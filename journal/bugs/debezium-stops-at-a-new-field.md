# Debezium's sink stops at a new field, or a JSON one

**Found by** an independent tester (a model).

**How it shows.** With `schema.evolution=basic` its task fails with `0A000`. Nothing is lost.

**Cause.** It sends `ALTER TABLE` inside a block, which `Transaction.requireHoldable` refuses. It asks for columns of type `json`, and only `jsonb` is stored.

**Fix.** The sink commits each `ALTER TABLE` by itself, so a block holds one that only adds columns, and takes no other change or later statement. Its commit is then one command, and atomic.
In a block, `json` is stored as `jsonb`, as by `CREATE TABLE AS`.

**What lost.** Altering at once would outlive a `ROLLBACK`. Rows beside the alteration would be held in two shapes. Taking `json` for `jsonb` everywhere would change the text of values for users who can choose a type.

**Test.** `EvolvingSinkTest`.
