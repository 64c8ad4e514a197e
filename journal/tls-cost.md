# What TLS costs

## The problem

On real machines, TLS was 12% of a tablet server's Java samples. Nodes send many small messages, and the JDK's `SSLEngine`
sets up a cipher for each record. The usual cure is Netty's binding of BoringSSL, which Netty takes up as soon as it is on
the class path.

## The comparison

A local cluster on four cores ran `workload` at 3,000 writes a second, three times each and in turn, and every run passed
`check`. Other work shared those cores. [The earlier figures](earlier-figures.md#the-cost-of-tls) have the command.

| | no TLS | JDK | BoringSSL |
| --- | --- | --- | --- |
| cores used by the tablet servers | 1.31, 1.19, 1.16 | 1.40, 1.39, 1.58 | 1.54, 1.28, 1.31 |
| write p50, ms | 4.5, 6.4, 4.4 | 5.8, 5.1, 5.9 | 7.2, 9.2, 8.0 |
| panel p50, ms | 141, 172, 113 | 142, 145, 155 | 189, 150, 191 |
| share of two tablet servers' CPU samples that were inside TLS, two runs | | 5.1%, 9.1% | 7.9%, 8.6% |

The last line is from async-profiler, and depends least on the neighbours, since it compares a process with itself.

## The choice

The JDK's. We had guessed that BoringSSL would halve the cost, and it showed no gain beyond the noise, with slower writes in
all three runs. In both profiles the cipher itself is a small part: the time is spread over the handling of each record, for
which BoringSSL needs buffers of its own and calls through JNI. It would also add 6 MB of native libraries to every node. The
attempt is commit 21565a5. It was not tried with large messages, such as those of a move, where it may well win.

So the cost follows the number of records, not of bytes. A connection already gathers all the messages of one turn of its
loop into one write, and a busier server has longer turns.
