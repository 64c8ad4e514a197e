package io.minitable.workload.run;

import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Event;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads back every covered row of the source, and every row of every sample, once the writing is over. */
final class Verification {
    /** So many covered rows are read at a time, and make one event. */
    static final int ROWS_A_RANGE = 20_000;

    private final Target target;
    private final Plan plan;
    private final Path historyDir;

    Verification(Target target, Plan plan, Path historyDir) {
        this.target = target;
        this.plan = plan;
        this.historyDir = historyDir;
    }

    /** Ranges that tile this part's keys, each with at most about this many rows of the largest sample. */
    static List<Keys> ranges(Plan plan, Crawl crawl, int sampledRows, int atLeast) {
        double sampled = plan.ownRows() * Double.parseDouble(plan.coverage().percent()) / 100;
        return crawl.ranges(plan.part, atLeast * Math.clamp((long) (sampled / sampledRows / atLeast) + 1, 1, 5_000));
    }

    void read(List<Keys> ranges) throws IOException, SQLException {
        Predicate<String> covered = plan.coverage().keys();
        try (MinitableClient client = target.newClient();
                Recorder recorder = new Recorder(historyDir, plan.coverage());
                SampleReader reader = new SampleReader(target, plan, "off", Duration.ofMinutes(5))) {
            Table table = client.table(plan.table);
            List<SampleName> samples = reader.readySamples();
            for (Keys keys : ranges) {
                long start = Recorder.nowMicros();
                List<Event.Seen> seen;
                try (Stream<Row> rows = table.scan(new KeyRange(bound(keys.from()), bound(keys.to())))) {
                    seen = rows.filter(row -> covered.test(row.key().toString()))
                            .map(Crawl::seen)
                            .toList();
                }
                recorder.record(new Event.SourceRead(keys, seen, start, Recorder.nowMicros()));
                reader.requireWatermark(
                        seen.stream().mapToLong(Event.Seen::timestamp).max().orElse(1));
                for (SampleName sample : samples) {
                    recorder.record(reader.list(sample, keys));
                }
            }
        }
    }

    private static Key bound(String url) {
        return url.isEmpty() ? Key.EMPTY : Key.of(url);
    }
}
