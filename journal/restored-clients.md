# A client that is restored with its memory

A tablet knew a retry by its client's id, its sequence number and each mutation's position. A gateway that resumes from a
snapshot of its virtual machine has the same id, and counts on from where the snapshot was taken. Its first new write could
then be answered with the timestamps of another, and never be applied. This was found by reading. We have not restored a real
machine: the tests send such requests to a tablet, and give such answers to a client.

Reading on showed a second fault, which is the likelier one. The other life has mostly *finished* that sequence number. The
tablet then said "too old", and the client sent the same number again until its 30 s were up, for every write, until it had
counted past the other life.

| option | verdict |
| --- | --- |
| The tablet hashes each mutation. | After a split a retry has only some of them, so the record needs a hash for each: 4 to 8 bytes beside today's 3 or so, rewritten with each entry, and hashed on three replicas. |
| The client hashes the whole request once. | 8 bytes a request. But a restored program is likely to repeat the *same* mutation, such as `DELETE` of a key that others have written since, and that would pass for a retry. |
| A random number for each request. | A restored process repeats its random numbers. |
| **A hash of the mutations and of the monotonic clock, in nanoseconds.** | The two lives do not reach the same request at the same nanosecond. |

Old records have 0 for a fingerprint, and so do old log entries, so a replay gives the same answers as before.

Our first plan was to send every refused request again under a new id. That can reorder a key. A write names the one before it by
sequence number, and the other life's record makes the tablet believe that one applied. So a request is sent again only if no later
one has its keys. Otherwise it fails with `40001`, or with `40003` if an attempt is in doubt.

What the restored program itself does twice, nothing can detect.
