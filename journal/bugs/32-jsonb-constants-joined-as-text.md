# Two `jsonb` constants were joined as text

**Found by** two independent testers (models).

**How it showed.** `'{"a": 1}'::jsonb || '{"b": 2}'` gave `{"a": 1}{"b": 2}`, and `SET j = $1::jsonb || $2` stored `12` for `[1, 2]`.

**Cause.** The binder folded `||` of any two Java strings, and a `jsonb` is held as one.

**Fix.** It folds `||` only where the result is `text`. Every operator and cast of a constant of each type is now compared with PostgreSQL.
That found one more wrong value, `true::name` (`t` in PostgreSQL), which is mended. Casts between integers and `bytea`, which PostgreSQL 18 has,
are refused with `0A000` in place of `42846`.

**Cost.** A write of two joined `jsonb` constants needs the engine (not measured).

**Test.** `SameAsPostgresTest.constantsAreFoldedByTheirTypes`, with the seeded `RandomConstants`.
