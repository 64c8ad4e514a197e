# A NOT NULL generated column failed every upsert

**Found by** an independent tester (a model).

**How it showed.** `ON CONFLICT DO UPDATE SET hits = excluded.hits` gave `23502`.

**Cause.** To see whether one mutation could do for both cases, the gateway compared each unassigned column with its default. That checked the NULL which stands in for a generated column.

**Fix.** It skips generated and dropped columns, whose cells nobody reads. That costs nothing.

**Test.** `SchemaTest`, with the table `required` in `generated.sql`.
