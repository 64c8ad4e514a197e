# How the client batches and orders writes

## The problem

The client has to keep the writes to one key in order, apply each once across splits, batch well, and add no delay to a
lone write. With half of the keys Zipf 0.99, the hottest key takes about 2% of all writes: 400 a second on the slice.

## The first design

These were weighed on paper; only the last was built.

- **Many requests in flight, and a key waits for its previous write.** At 2 ms a commit, one key tops out at 500 writes a
  second, which is too near the hottest key's rate. It also needs a map of all keys in flight.
- **Many in flight, ordered by sequence number at the tablet.** The tablet would have to hold back or refuse requests that
  arrive early, and a split would leave each child with gaps in the sequence.
- **A linger timer.** It adds its whole delay to the lone write.
- **One in flight for each tablet.** Order is free, the batch is whatever came during the last round trip, and a tablet
  needs to remember only one request for each client. The cost is that a write may wait for one commit before its own.

A request can then hold one key twice, and successive writes to a key must have rising timestamps. So a repeated key
starts a new timestamp inside the request.

## Many tablets

On 56 real servers nearly every request carried one row, since a client's writes were spread over 448 tablets, and each
request was a packet through a tunnel. Batching by round trip only works while a tablet gets several writes a round trip.

- **A request for many tablets**, with one answer. The slowest tablet would hold the others' answers, unless answers were
  streamed, which the calls cannot do. Not built.
- **Turns.** The transport already writes all the frames of one task for one peer at once. So the client only has to make
  its requests in the same task, and the protocol stays as it is. Chosen. A fixed interval would be wrong either on loopback
  or on a tunnel, so it is a third of the measured round trip.
- **A window of 8 requests for each tablet**, added with it. The first design had rejected this because of the hottest key,
  but that was a mistake: the writes that wait for a key all go in the next request, as they did before.

The window has a trap. If a request is given up with its outcome unknown while an older one is still in flight, the next
write to its key cannot yet say "all below me are finished", and a late copy could overwrite it. So keys are freed in the
order of the requests, not as each ends.

One client at 10,000 writes and 1,000 reads a second, on 3 servers over loopback, all on 6 cores with a disk that others
were using. Three runs of 11 s each, alternating; `check` passed. The first design is in 674d6fe.

| tablets | client | packets out a second | in | write p50, ms | p99 | point read p50 | servers' CPU-s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 | first | 3,044, 2,376, 2,673 | 2,002, 1,579, 1,767 | 6.6, 8.6, 7.8 | 18, 70, 48 | 2.4, 3.5, 3.0 | 26, 22, 21 |
| 24 | turns | 1,503, 1,094, 1,179 | 1,934, 1,357, 1,487 | 6.3, 9.0, 10.2 | 38, 140, 60 | 4.3, 7.6, 9.1 | 23, 22, 18 |
| 120 | first | 5,059, 5,098, 5,536 | 1,822, 1,856, 2,027 | 6.9, 6.7, 5.6 | 27, 32, 18 | 3.0, 2.7, 1.9 | 28, 27, 26 |
| 120 | turns | 1,382, 1,367, 1,547 | 1,823, 1,822, 2,007 | 7.6, 7.7, 6.7 | 37, 29, 19 | 4.7, 4.7, 3.8 | 29, 28, 28 |

Packets no longer grow with the tablets: 2.2 and 3.7 times fewer go out. **On loopback that buys nothing else.** A write
takes about 1 ms longer, a read 2 ms or more, p99 was worse in five pairs of six, and the servers' CPU is the same within
the noise. We expected the window to win back more than the turn costs. The likely reason that it does not is that a follower
has only one append in flight, so a write that no longer waits in the client waits in the leader. It was kept for networks on
which a packet is dear, and the two were not compared on one.

Later, [writes to a key stopped waiting for each other, and the turns became shorter](write-tail.md#write-p99).

## A retry that is too old

Tablets forget idle clients, so a request has to say when it was first sent. The first draft had the client count on from
the last timestamp that it saw, by its own clock. After a full restart the cluster's clock may resume behind that guess,
and a forgotten request would look new. Now a client only repeats a timestamp that it has really seen in the last ten
seconds, and otherwise sends 0, which is never applied and is answered with the time. An idle client pays one more round
trip.

Client and tablet were written apart and disagreed on this: the tablet answered with an error instead of the time, so once
any record had expired, every new client was refused. Simulator seed 40 found it.
