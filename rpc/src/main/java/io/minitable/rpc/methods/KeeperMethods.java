package io.minitable.rpc.methods;

import io.minitable.protocol.Empty;
import io.minitable.protocol.FrontierReport;
import io.minitable.protocol.FrontierReportReply;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.HistoryReportReply;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.SampleStatusReply;
import io.minitable.protocol.WatermarkReply;
import io.minitable.protocol.WatermarkRequest;
import io.minitable.protocol.WatermarkWatch;
import io.minitable.rpc.Method;

/** What the keepers of watermarks and histories serve, on the controllers' leader. */
public final class KeeperMethods {
    public static final Method<FrontierReport, FrontierReportReply> REPORT_FRONTIERS =
            Method.live("keeper.report_frontiers", FrontierReport.parser(), FrontierReportReply.parser());

    /** Queries call it through a {@link io.minitable.rpc.cluster.WatermarkReader}. */
    public static final Method<WatermarkRequest, WatermarkReply> READ_WATERMARKS =
            Method.live("keeper.read_watermarks", WatermarkRequest.parser(), WatermarkReply.parser());

    /** These three are for {@link io.minitable.rpc.cluster.WatermarkOffers}. Gateways serve {@code OFFER}. */
    public static final Method<WatermarkWatch, Empty> WATCH =
            Method.live("keeper.watch", WatermarkWatch.parser(), Empty.parser());

    public static final Method<WatermarkReply, Empty> OFFER =
            Method.live("keeper.offer", WatermarkReply.parser(), Empty.parser());

    public static final Method<WatermarkRequest, WatermarkReply> CONFIRM =
            Method.live("keeper.confirm", WatermarkRequest.parser(), WatermarkReply.parser());

    /** The state of every table's samples, for {@code minitable.samples} and {@code cluster status}. */
    public static final Method<Empty, SampleStatusReply> SAMPLE_STATUS =
            Method.live("keeper.sample_status", Empty.parser(), SampleStatusReply.parser());

    /** The same as of at most a second ago. Every gateway polls it for its console, and they all share one answer. */
    public static final Method<Empty, SampleStatusReply> RECENT_SAMPLE_STATUS =
            Method.live("keeper.recent_sample_status", Empty.parser(), SampleStatusReply.parser());

    /** Completes once the controllers have committed what they make of the report. */
    public static final Method<HistoryReport, HistoryReportReply> REPORT_HISTORY =
            Method.live("keeper.report_history", HistoryReport.parser(), HistoryReportReply.parser());

    /** For {@code minitable.lost_writes}. */
    public static final Method<Empty, LostWritesList> LIST_LOST_WRITES =
            Method.live("keeper.list_lost_writes", Empty.parser(), LostWritesList.parser());

    private KeeperMethods() {}
}
