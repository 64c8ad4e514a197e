# What an operator's mistakes should cost

## The problem

The commands worked when they were used rightly. To see the rest, the release archive was unpacked outside the checkout,
eight nodes were started on loopback addresses with certificates, as the manual says, and about thirty mistakes were made
on purpose. The independent check had also seen `cluster start` kill a serving cluster.

## When a node dies while `cluster start` waits

| option | result |
| --- | --- |
| Kill all that it launched, and restore the old settings. This came first. | Tidy after a typing mistake. But after a full restart, one unrelated death took down every node, and writes stopped for 13 s. |
| Kill only the nodes that never answered `/health`. | Not built. A node may begin to serve between the look and the kill, and a restarted replica is needed by its peers before it is healthy. |
| **Kill nothing.** | Chosen. It names the node, its exit status and the error that it logged. New settings are recorded only after a good start, so a mistyped one does not stop the next. |

The price is that a failed first start leaves processes running, which the error says. The commonest cause, a port that
is taken, is now found before anything is launched or written. Before, the hint said to choose another `--base-port`, and
the folder then refused that.

## Where `cluster status` gets its facts

It ran SQL through a gateway. That needs a password and a gateway that is up, and gave only a local cluster's tables. It
now asks the controllers, with the certificates that an operator of the nodes already has, so one piece of code serves
`--dir` and `--join`.

## A gateway with certificates and no admin password

It started, and let nobody in. Stopping only once the catalog shows that no user has a password would be exact, and would
let the file be deleted after `ALTER ROLE`. But the gateway would then fail late, and only when the controllers answer. It
refuses to start instead.

## What else the mistakes showed

| seen | cause | now |
| --- | --- | --- |
| A wrong `--join` was logged once, as "timed out". | The last attempt before the deadline had almost no time, and its error replaced the real one. | That attempt's error is dropped, and the complaint repeats every 10 s. |
| Each crash of a tablet server left 17 MB in `/tmp`. | RocksDB deletes its unpacked library only at a clean exit. A local cluster hid it, as it clears each node's temporary folder. | It is deleted once it is loaded. |
| A renewed certificate named no gateway. | `certs` took its hosts from `--hosts` alone. | It keeps them. |
| A plain program printed warnings. | Removing SLF4J from the client was not enough: the JVM also warns when Netty looks for its native library. | The client uses `System.Logger`, and looks for the library only if native access is enabled. |
| Nodes warned of `SSLProtocolException`. | A client that closed during its handshake. | Only a refused handshake is logged, in plain words. |

## A rolling restart

All eight nodes were restarted in turn, onto a renewed certificate, on three cores. The Java client made 4,001 writes one
at a time; none failed, and the slowest took 385 ms. Of 265 `psql` inserts, each on a new connection, one had connected
to a gateway just as it stopped. It got `57P01` and was not written. The manual had said only that no write fails, and
now says that SQL clients must reconnect.
