# A backfill over a shared slow link resent its chunks, and stopped the watermark

**Found by** an independent tester (a model), on real processes.

**How it showed.** Six tablet servers shared 8 Mbit/s into each sample server. A backfill of 36 MB had sent 143 MB after 150 s and was not ready, and the older sample was refused as stale.

**Cause.** A caller closed a connection that had answered nothing for 4 s, though a chunk of 2 MB was still flowing and its ping waited behind that. The chunk was sent again while the old bytes drained.
Three such chunks also outlast their call's 15 s, and live segments missed their one second behind them.

**Fix.** Any bytes that arrive end a connection's silence, and a server that is reading says so once a second. Chunks begin at 128 kB, double while they are quick, and halve when one takes over a second (`ChunkSize`).

**Cost.** One small frame a second on each busy connection. A tablet server's first four chunks are smaller, and a replica that stalls shrinks the chunks of its twin too. Not measured.

**Test.** `SlowLinkTest`. `ChunkSizeTest` checks the rule alone, since the virtual network has no shared links.
