# Debezium's sink stops at a new field, or a JSON one

Open.

**Found by** an independent tester (a model).

**How it shows.** With `schema.evolution=basic` its task fails with `0A000`. Nothing is lost.

**Likely cause.** It sends `ALTER TABLE` inside a block, which `Transaction.requireHoldable` refuses. It asks for columns of type `json`, and only `jsonb` is stored.

**Not yet tried.** Hold `ADD COLUMN` in a buffered block, and store `json`.

**Test.** `EvolvingSinkTest`, marked `@KnownBug`.
