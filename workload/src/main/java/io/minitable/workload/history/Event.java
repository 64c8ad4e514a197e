package io.minitable.workload.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history. {@code start} and {@code end} are microseconds on the recording process's own steady clock.
 * Timestamps and watermarks are the cluster's, and are never compared with those.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Header.class, name = "header"),
    @JsonSubTypes.Type(value = Event.Write.class, name = "write"),
    @JsonSubTypes.Type(value = Event.SourceRead.class, name = "source"),
    @JsonSubTypes.Type(value = Event.Listing.class, name = "listing"),
    @JsonSubTypes.Type(value = Event.Estimate.class, name = "estimate"),
})
public sealed interface Event {
    /**
     * The first line of each file.
     *
     * @param clock the same in all the files of one process
     */
    record Header(int format, long clock, Coverage coverage) implements Event {
        public static final int FORMAT = 1;
    }

    /** An update changes all that a put would, but only if the row exists. */
    enum Operation {
        PUT,
        UPDATE,
        DELETE
    }

    /** {@code SKIPPED} is an update or delete that found no row. */
    enum Outcome {
        APPLIED,
        SKIPPED,
        FAILED,
        UNKNOWN
    }

    /** The columns that queries look at. No two writes have the same version. */
    record Page(long version, String host, String lang, String mime, int status, int bytes, long fetchedAt) {}

    record Write(
            String key, Operation operation, @Nullable Page page, Outcome outcome, long timestamp, long start, long end)
            implements Event {}

    /** A row as a read returned it. */
    record Seen(String key, long timestamp, Page page) {}

    /** The keys from one up to but not including another. An empty {@code to} means no end. */
    record Keys(String from, String to) {
        public static final Keys ALL = new Keys("", "");

        public static Keys only(String key) {
            return new Keys(key, key + '\0');
        }
    }

    /** All the covered rows that the source had among the keys. Each row is read at a moment of its own. */
    record SourceRead(Keys keys, List<Seen> rows, long start, long end) implements Event {}

    /**
     * What a sample read said about itself.
     *
     * @param percent of the sample that was read, or {@link #SOURCE}
     * @param minWatermark the least that the reader asked for, or 0
     * @param pinned whether it repeats the watermark of an earlier read on purpose
     */
    record Stamp(
            String percent,
            long watermark,
            long ageMillis,
            boolean stale,
            long maxStalenessMillis,
            long minWatermark,
            boolean pinned,
            long start,
            long end) {
        /** The automatic rate has read the source, whose timestamp is then the watermark. */
        public static final String SOURCE = "off";

        /** The share of all keys that the answer rests on. */
        public String percentOfKeys() {
            return percent.equals(SOURCE) ? "100" : percent;
        }

        /** What was read, as the notice names it. */
        public String origin() {
            return percent.equals(SOURCE) ? SOURCE : percent + "%";
        }
    }

    /** A read of a sample that was answered. */
    sealed interface SampleRead extends Event {
        Stamp stamp();
    }

    /** All the rows that a sample had among the keys. */
    record Listing(Stamp stamp, boolean bySite, Keys keys, List<Seen> rows) implements SampleRead {}

    /** A NULL value is recorded as NaN. */
    record Group(String name, double value) {}

    /**
     * A panel's answer.
     *
     * @param blankAbove the relative error above which the reader's own settings let a figure be NULL. It is 0 at a fixed rate, and if the answer does not say
     *     that it is rough
     */
    record Estimate(Stamp stamp, Panel panel, List<Group> groups, double blankAbove) implements SampleRead {}
}
