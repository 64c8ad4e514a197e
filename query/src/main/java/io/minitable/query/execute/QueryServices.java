package io.minitable.query.execute;

import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SourceReader;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkReader;

/** The parts of a gateway that all its queries share. {@link ClusterQueryRunner} makes them, and none of them calls it back. */
record QueryServices(
        Cluster cluster,
        WatermarkReader watermarks,
        WatermarkOffers offers,
        SampleFetcher samples,
        SourceReader source,
        TailFetcher tails,
        Admission admission,
        Engines engines,
        ClusterPreparer preparer,
        PlanRunner plans,
        VainLookups vainLookups,
        QueryRun.Meters meters) {
    /** About what {@code minitable_watermark()} will be. It serves plans that are only looked at, and none that is run or kept. */
    long expectedWatermark() {
        return cluster.clock().lowerBoundMicros();
    }
}
