package io.minitable.rpc.methods;

import io.minitable.core.SqlState;
import io.minitable.protocol.BroadcastBatch;
import io.minitable.protocol.CancelQueryRequest;
import io.minitable.protocol.Empty;
import io.minitable.protocol.FetchPageRequest;
import io.minitable.protocol.QueryLeases;
import io.minitable.protocol.QueryPage;
import io.minitable.protocol.RelayedTailsReply;
import io.minitable.protocol.RelayedTailsRequest;
import io.minitable.protocol.SampleQueryRequest;
import io.minitable.protocol.TabletQueryRequest;
import io.minitable.protocol.TailsCopy;
import io.minitable.protocol.TailsCopyRequest;
import io.minitable.protocol.TailsKept;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Method;
import java.time.Duration;

/** What gateways ask of sample servers and tablet leaders, to run the partial queries of a plan. */
public final class QueryMethods {
    public static final Method<SampleQueryRequest, QueryPage> SAMPLE_QUERY =
            Method.live("sample.query", SampleQueryRequest.parser(), QueryPage.parser());
    public static final Method<BroadcastBatch, Empty> SAMPLE_BROADCAST =
            Method.bulk("sample.broadcast", BroadcastBatch.parser(), Empty.parser());
    public static final Paging SAMPLE_PAGING = Paging.of("sample");

    public static final Method<TabletQueryRequest, QueryPage> TABLET_QUERY =
            Method.bulk("tablet.query", TabletQueryRequest.parser(), QueryPage.parser());
    public static final Paging TABLET_PAGING = Paging.of("tablet");

    /** The largest values of a column, for the bounds of sums. Every tablet server answers, for what it leads. */
    public static final Method<TailsRequest, TailsReply> TAILS =
            Method.bulk("tablet.tails", TailsRequest.parser(), TailsReply.parser());

    public static final Method<RelayedTailsRequest, RelayedTailsReply> RELAY_TAILS =
            Method.bulk("tablet.relay_tails", RelayedTailsRequest.parser(), RelayedTailsReply.parser());

    public static final Method<TailsKept, Empty> TAILS_KEPT =
            Method.bulk("tablet.tails_kept", TailsKept.parser(), Empty.parser());

    public static final Method<TailsCopyRequest, TailsCopy> COPY_TAILS =
            Method.bulk("tablet.copy_tails", TailsCopyRequest.parser(), TailsCopy.parser());

    /** How often a gateway renews the leases of its open queries. */
    public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

    /** The calls that follow a query. A cancel and a renewal are sent, without an answer. A probe tells a busy server from a stopped one. */
    public record Paging(
            Method<FetchPageRequest, QueryPage> fetch,
            Method<CancelQueryRequest, Empty> cancel,
            Method<QueryLeases, Empty> renew,
            Method<Empty, Empty> probe) {
        private static Paging of(String role) {
            return new Paging(
                    Method.bulk(role + ".fetch_page", FetchPageRequest.parser(), QueryPage.parser()),
                    Method.live(role + ".cancel_query", CancelQueryRequest.parser(), Empty.parser()),
                    Method.live(role + ".renew_queries", QueryLeases.parser(), Empty.parser()),
                    Method.live(role + ".probe", Empty.parser(), Empty.parser()));
        }
    }

    /** A replica has not run a query, on the terms that its gateway set. The gateway queues it anew, so no user sees this. */
    public static final SqlState DECLINED = new SqlState("53M02");

    /** A shard's groups are more than its gateway wants to be sent. The gateway looks for another way, so no user sees this. */
    public static final SqlState TOO_MANY_VALUES = new SqlState("53M03");

    /** In such a count a group weighs as much as these values, which cost a gateway as much to merge and to finish. */
    public static final int VALUES_FOR_A_GROUP = 16;

    private QueryMethods() {}
}
