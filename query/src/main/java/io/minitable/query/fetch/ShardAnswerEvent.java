package io.minitable.query.fetch;

import io.minitable.protocol.QueryPage;
import io.minitable.protocol.SampleQueryRequest;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Category;
import jdk.jfr.DataAmount;
import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;

/** For a flight recording: a partial query, from its request to its first page. The server's {@code PartialQuery} has the same id. */
@Name("minitable.ShardAnswer")
@Category("Minitable")
@StackTrace(false)
@SuppressWarnings("UnusedVariable") // The recorder reads the fields.
final class ShardAnswerEvent extends Event {
    private long queryId;
    private long session;
    private String rate = "";
    private long watermark;
    private long shard;
    private String server = "";
    private boolean isAnswered;
    private boolean isRefreshed;

    @Timespan(Timespan.MICROSECONDS)
    @Description("The watermark's age as the request left")
    private long age;

    @DataAmount
    private long bytes;

    /** Records the answer to a request that has just been sent, and returns it. */
    static CompletableFuture<QueryPage> record(
            SampleQueryRequest request,
            SampleView view,
            long shard,
            String server,
            CompletableFuture<QueryPage> answer) {
        var event = new ShardAnswerEvent();
        if (!event.isEnabled()) {
            return answer;
        }
        event.begin();
        event.queryId = request.getQueryId();
        event.session = request.getSession();
        event.rate = request.getRate();
        event.watermark = request.getWatermark();
        event.shard = shard;
        event.server = server;
        event.age = view.reading().maxAgeMicros(view.watermark()).orElse(0);
        return answer.whenComplete((page, failure) -> {
            if (failure == null) {
                event.isAnswered = true;
                event.isRefreshed = page.getRefreshed();
                event.bytes = page.getSerializedSize();
            }
            event.commit();
        });
    }
}
