# Debezium's sink stops at a new field, or a JSON one

**Found by** an independent tester (a model).

**How it shows.** With `schema.evolution=basic` its task fails with `0A000`. Nothing is lost.

**Cause.** It sends `ALTER TABLE` inside a block, which `Transaction.requireHoldable` refuses. It asks for columns of type `json`, and only `jsonb` is stored.

**Outcome.** Both would be new features: a held `ADD COLUMN`, and a stored `json`. The refusals name the way round, and the manual now says what the sink cannot do.

**Test.** `EvolvingSinkTest` checks the refusals, and that the sink's cast to `json` fills a column of `jsonb`.
