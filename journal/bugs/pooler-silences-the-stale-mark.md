# Behind PgBouncer, another client silenced the mark of a stale answer

**Found by** an independent tester (a model).

**How it showed.** After any client's `SET client_min_messages = error`, an analyst under `on_stale = 'mark'` got an answer 4 s old with no warning.

**Cause.** PgBouncer does not keep that setting for each client, and it filtered the warning.

**Fix.** A query's warnings are always sent.

**Left.** The notice with a fresh answer's watermark can still be silenced in that way. Carrying the setting in `DateStyle` needs a new form of that value, which a gateway of 0.4 would refuse.

**Cost.** A client cannot turn those warnings off.

**Test.** `WatermarkSettingsTest`.
