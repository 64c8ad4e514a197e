package io.minitable.sample.replica;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/** What a sample server counts. */
record SampleMeters(
        Counter changes,
        Counter repeatedChanges,
        Counter gaps,
        Counter declinedSegments,
        Counter snapshotRows,
        Counter storeFailures,
        Counter lostHistories,
        Counter auditedRows,
        Counter auditMismatches,
        Counter failedCheckpoints,
        Counter copies,
        Counter failedCopies,
        Counter copiedBytes,
        Timer checkpoints,
        Timer folds) {

    static SampleMeters in(MeterRegistry meters) {
        return new SampleMeters(
                counter(meters, "changes", "Changes applied"),
                counter(meters, "skipped.changes", "Changes that were below a frontier or beyond a gap"),
                counter(meters, "gaps", "Parts of segments that did not connect to a frontier"),
                counter(meters, "declined.segments", "Segments that came before the catalog, or during overload"),
                counter(meters, "snapshot.rows", "Rows installed from snapshots"),
                counter(meters, "store.failures", "Times that a replica's store failed and was opened anew"),
                counter(meters, "lost.histories", "Key ranges whose source was found to have gone back in time"),
                counter(meters, "audit.rows", "Source rows that audits have compared"),
                counter(meters, "audit.mismatches", "Keys in which an audit found a replica to differ"),
                counter(meters, "failed.checkpoints", "Checkpoints that the disk had no room for"),
                counter(meters, "copies", "Replicas that were filled with the files of another"),
                counter(meters, "failed.copies", "Copies of another replica that were given up"),
                counter(meters, "copied.bytes", "Bytes fetched from other replicas"),
                Timer.builder("minitable.sample.checkpoints")
                        .description("Checkpoints, which make a store durable")
                        .register(meters),
                Timer.builder("minitable.sample.folds")
                        .description("Folds of old changes into a base")
                        .register(meters));
    }

    private static Counter counter(MeterRegistry meters, String name, String description) {
        return Counter.builder("minitable.sample." + name)
                .description(description)
                .register(meters);
    }
}
