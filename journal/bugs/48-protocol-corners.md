# Corners of the protocol

**Found by** independent testers (models). `ProtocolCornersTest` shows each.

| how it showed | cause | fix |
| --- | --- | --- |
| After a Parse that failed, Bind and Execute ran the unnamed statement before it, a `DELETE`. | That was replaced only on success. | It is dropped first, so the Bind gives `26000`. |
| Under `by_key`, a Bind after a failed batch ran the statement before the one that had failed. | The batch replaced the unnamed statement only on success. | A failure at a statement with its own Parse drops it. |
| The unnamed statement outlived a query string too. | Only a Parse replaced it. | A query string drops it. |
| A cursor outlived `ROLLBACK TO` an earlier savepoint. | Savepoints held only settings. | They also hold how many portals had been opened. |
| `FETCH 0` gave no row, and `MOVE 0` counted none. | A count of 0 was taken literally. | A cursor keeps its current row, and gives it again. |
| A round trip through `COPY` dropped U+FEFF from the start of the first value. | `COPY FROM` takes it for a byte-order mark. | `COPY TO` escapes or quotes a line's first value if it starts so. PostgreSQL reads that form alike. |

**Cost.** An open cursor holds one more row.
