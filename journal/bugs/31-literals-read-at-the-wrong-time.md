# Defaults and prepared literals were read at the wrong time

**Found by** an independent tester (a model).

**How it showed.** `DEFAULT 'now'::text::timestamptz` was frozen when the table was made. `DEFAULT greatest(now(), '2100-01-01 00:00')` stored an instant nine hours off for
a writer in Tokyo, and `DEFAULT date '2024-01-01'` used the creator's zone. A prepared statement's literal moved with a later `SET TIME ZONE`.

**Cause.** A default was either computed whole when it was declared, if it had only literals and casts, or read again whole by each writer. PostgreSQL reads the literals
once, and computes the rest for each row. A prepared statement was bound anew by the session's present clock.

**Fix.** `WrittenDefault` rewrites the literals that depend on the clock or the zone into absolute ones, and takes a default for a constant only if no cast or operator
in it can depend on them. A prepared statement keeps the clock of its preparation for its literals.

**Cost.** No format changes. A default such as `date '2024-01-01'` of a `timestamptz` is now an expression, as `now()` is. A default that uses one such literal in two types is refused.

**Left.** Defaults that earlier versions stored keep their old behaviour until they are set again.

**Test.** `defaults.sql` in `SchemaTest`.
