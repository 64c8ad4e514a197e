package io.minitable.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.node.Commands;
import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Coverage;
import io.minitable.workload.history.Event;
import io.minitable.workload.history.Event.Group;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Event.Operation;
import io.minitable.workload.history.Event.Outcome;
import io.minitable.workload.history.Event.Page;
import io.minitable.workload.history.Event.Seen;
import io.minitable.workload.history.Event.Stamp;
import io.minitable.workload.history.Event.Write;
import io.minitable.workload.history.Panel;
import io.minitable.workload.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test adds a few events to one right history. The write with timestamp t runs from second t to just after it. */
class CheckerTest {
    private static final long SECOND = 1_000_000;

    // Their hashes begin 51b5, 1d67 and, for the last, above 8000: so the 25% sample has only the second.
    private static final String KEPT = "com.example/";
    private static final String DELETED = "jp.例え/ページ";
    private static final String UNSAMPLED = firstKey(hash -> hash < 0);

    private static final Seen KEPT_FIRST = new Seen(KEPT, 1, page(100));
    private static final Seen DELETED_ROW = new Seen(DELETED, 2, page(200));
    private static final Seen KEPT_SECOND = new Seen(KEPT, 3, page(300));
    private static final Seen UNSAMPLED_ROW = new Seen(UNSAMPLED, 5, page(500));

    @TempDir
    Path dir;

    private final List<Event> events = new ArrayList<>(List.of(
            put(KEPT_FIRST),
            put(DELETED_ROW),
            put(KEPT_SECOND),
            new Write(DELETED, Operation.DELETE, null, Outcome.APPLIED, 4, 4 * SECOND, 4 * SECOND + 1),
            put(UNSAMPLED_ROW),
            listing(stamp("50", 2, 3), KEPT_FIRST, DELETED_ROW),
            listing(stamp("25", 2, 3), DELETED_ROW),
            new Event.SourceRead(Keys.ALL, List.of(KEPT_SECOND, UNSAMPLED_ROW), 6 * SECOND, 6 * SECOND + 1)));

    private Coverage coverage = new Coverage("100", true, 1);

    private static String firstKey(LongPredicate signedHash) {
        int number = 0;
        while (!signedHash.test(Coverage.hash("org.example/" + number))) {
            number++;
        }
        return "org.example/" + number;
    }

    private static Page page(int bytes) {
        return new Page(bytes, "host", "eng", "text/html", 200, bytes, 0);
    }

    private static Write put(Seen row) {
        long start = row.timestamp() * SECOND;
        return new Write(row.key(), Operation.PUT, row.page(), Outcome.APPLIED, row.timestamp(), start, start + 1);
    }

    private static Stamp stamp(String percent, long watermark, long second) {
        return stamp(percent, watermark, second, 9_000, false);
    }

    private static Stamp stamp(String percent, long watermark, long second, long ageMillis, boolean stale) {
        return new Stamp(percent, watermark, ageMillis, stale, 10_000, 0, false, second * SECOND, second * SECOND + 1);
    }

    private static Event listing(Stamp stamp, Seen... rows) {
        return new Event.Listing(stamp, false, Keys.ALL, List.of(rows));
    }

    private static Event estimate(Panel.Measure measure, double value) {
        Panel panel = new Panel(Panel.Dimension.LANG, measure, null, null, 200, null, null, null, null, 0);
        return new Event.Estimate(stamp("50", 3, 4), panel, List.of(new Group("eng", value)), 0);
    }

    private static Event sourceRead(String key, long second, Seen... rows) {
        return new Event.SourceRead(Keys.only(key), List.of(rows), second * SECOND, second * SECOND + 1);
    }

    private void record(Event... more) throws IOException {
        try (Recorder recorder = new Recorder(dir, coverage)) {
            events.forEach(recorder::record);
            List.of(more).forEach(recorder::record);
        }
    }

    private void assertFaults(List<Fault> faults, Event... more) throws IOException {
        record(more);

        assertThat(Checker.check(dir).faults()).containsExactlyInAnyOrderElementsOf(faults);
        assertThat(Commands.of(new CheckCommand()).execute(dir.toString())).isEqualTo(faults.isEmpty() ? 0 : 1);
    }

    @Test
    void aRightHistoryPasses() throws IOException {
        assertFaults(
                List.of(),
                listing(stamp("50", 5, 7), KEPT_SECOND),
                estimate(Panel.Measure.COUNT, 4),
                estimate(Panel.Measure.TOTAL_BYTES, 1_000),
                estimate(Panel.Measure.MEAN_BYTES, 250),
                estimate(Panel.Measure.MEDIAN_BYTES, 200));
    }

    @Test
    void aResurrectedRowFails() throws IOException {
        assertFaults(List.of(Fault.RESURRECTED_ROW), listing(stamp("50", 5, 7), KEPT_SECOND, DELETED_ROW));
    }

    @Test
    void aMissingRowFails() throws IOException {
        assertFaults(List.of(Fault.MISSING_ROW), listing(stamp("50", 5, 7)));
    }

    @Test
    void aStaleVersionFails() throws IOException {
        assertFaults(List.of(Fault.STALE_VERSION), listing(stamp("50", 5, 7), KEPT_FIRST));
    }

    @Test
    void aVersionFromAboveTheWatermarkFails() throws IOException {
        assertFaults(List.of(Fault.FUTURE_VERSION), listing(stamp("50", 1, 2), KEPT_SECOND));
    }

    @Test
    void aRowFromOutsideTheSampleFails() throws IOException {
        assertFaults(List.of(Fault.EXTRA_ROW), listing(stamp("50", 5, 7), KEPT_SECOND, UNSAMPLED_ROW));
    }

    /** Two of the pages are of a site in the lower half of the hashes, and one is of a site in the upper half. */
    @ParameterizedTest
    @CsvSource({"2,", "1, MISSING_ROW", "3, EXTRA_ROW"})
    void aSampleBySiteHasAllThePagesOfItsSitesAndNoOthers(int listed, Fault fault) throws IOException {
        Map<Boolean, List<String>> sites = IntStream.range(0, 20)
                .mapToObj(number -> "x" + number)
                .collect(Collectors.partitioningBy(site -> Coverage.hash(site) >= 0));
        List<Seen> pages = Stream.of(
                        sites.get(true).getFirst() + "/a",
                        sites.get(true).getFirst() + "/b/c",
                        sites.get(false).getFirst() + "/a")
                .map(key -> new Seen(key, 7, page(1)))
                .toList();
        pages.forEach(row -> events.add(put(row)));

        assertFaults(
                Stream.ofNullable(fault).toList(),
                new Event.Listing(stamp("50", 7, 8), true, new Keys("x", ""), pages.subList(0, listed)));
    }

    @Test
    void aRowReturnedTwiceFails() throws IOException {
        assertFaults(List.of(Fault.EXTRA_ROW), listing(stamp("50", 5, 7), KEPT_SECOND, KEPT_SECOND));
    }

    @Test
    void theRowOfAFailedWriteFails() throws IOException {
        assertFaults(
                List.of(Fault.EXTRA_ROW),
                new Write(KEPT, Operation.PUT, page(700), Outcome.FAILED, 0, 7 * SECOND, 8 * SECOND),
                listing(stamp("50", 9, 9), new Seen(KEPT, 7, page(700))));
    }

    @Test
    void aWatermarkThatGoesBackFails() throws IOException {
        assertFaults(List.of(Fault.WATERMARK_WENT_BACK), listing(stamp("50", 1, 4), KEPT_FIRST));
    }

    @Test
    void anUnderstatedAgeFails() throws IOException {
        assertFaults(List.of(Fault.UNDERSTATED_AGE), listing(stamp("50", 4, 7, 1_900, false), KEPT_SECOND));
    }

    @Test
    void aStaleAnswerHasToBeMarked() throws IOException {
        assertFaults(List.of(Fault.UNMARKED_STALE_READ), listing(stamp("50", 4, 20, 16_000, false), KEPT_SECOND));
    }

    @Test
    void anEstimateThatIsOneRowOffFails() throws IOException {
        assertFaults(List.of(Fault.WRONG_ESTIMATE), estimate(Panel.Measure.COUNT, 2));
    }

    @Test
    void anEstimateThatLacksAGroupFails() throws IOException {
        Event.Estimate right = (Event.Estimate) estimate(Panel.Measure.COUNT, 4);

        assertFaults(List.of(Fault.WRONG_ESTIMATE), new Event.Estimate(right.stamp(), right.panel(), List.of(), 0));
    }

    @ParameterizedTest
    @CsvSource({"TOTAL_BYTES, 1002", "MEAN_BYTES, 250.001", "MEDIAN_BYTES, 300", "DISTINCT_HOSTS, 0"})
    void everyOtherMeasureCanFailToo(Panel.Measure measure, double value) throws IOException {
        assertFaults(List.of(Fault.WRONG_ESTIMATE), estimate(measure, value));
    }

    @ParameterizedTest
    @CsvSource({
        "DISTINCT_HOSTS, 1, 10, true",
        "DISTINCT_HOSTS, 1, 1, true",
        "DISTINCT_HOSTS, 50, 10, false",
        "DISTINCT_HOSTS, 1, 300, true",
        "DISTINCT_HOSTS, 1, 1000, false",
        "DISTINCT_HOSTS, 100, 10, false",
        "COUNT, 1, 10, false"
    })
    void onlyADistinctCountThatTheSampleCannotBoundMayBeNull(
            Panel.Measure measure, String percent, int hosts, boolean right) throws IOException {
        assertVerdictOnHosts(measure, percent, hosts, Double.NaN, right);
    }

    @ParameterizedTest
    @CsvSource({"300, true", "1000, false"})
    void anUnknownWriteExcusesNoNullThatNeitherOutcomeGives(int hosts, boolean right) throws IOException {
        String key = firstKey(hash -> Long.compareUnsigned(hash, Long.MAX_VALUE / 100) < 0);
        Page page = new Page(700, "another", "deu", "text/html", 200, 1, 0);
        events.add(new Write(key, Operation.PUT, page, Outcome.UNKNOWN, 0, SECOND, 2 * SECOND));
        assertVerdictOnHosts(Panel.Measure.DISTINCT_HOSTS, "1", hosts, Double.NaN, right);
    }

    @ParameterizedTest
    @CsvSource({"100, 10, true", "100, 11, false", "1, 1000, true", "1, 1002, false"})
    void aValueThatWasSeenOnceStandsForNoMoreThanARowDoes(String percent, double count, boolean right)
            throws IOException {
        assertVerdictOnHosts(Panel.Measure.DISTINCT_HOSTS, percent, 10, count, right);
    }

    /** Each host has one page, which the sample has. */
    private void assertVerdictOnHosts(Panel.Measure measure, String percent, int hosts, double answer, boolean right)
            throws IOException {
        for (int number = 0, host = 0; host < hosts; number++) {
            String key = "de.example/" + number;
            if (Long.compareUnsigned(Coverage.hash(key), Long.MAX_VALUE / 100) < 0) {
                host++;
                events.add(put(new Seen(key, 6 + host, new Page(host, "host" + host, "deu", "text/html", 200, 1, 0))));
            }
        }
        Panel panel = new Panel(Panel.Dimension.LANG, measure, "deu", null, null, null, null, null, null, 0);
        assertFaults(
                right ? List.of() : List.of(Fault.WRONG_ESTIMATE),
                new Event.Estimate(stamp(percent, 8 + hosts, 9 + hosts), panel, List.of(new Group("deu", answer)), 0));
    }

    @ParameterizedTest
    @CsvSource({"2, false", "4, true", "6, true", "8, false"})
    void anUnknownWriteLeavesAnEstimateBetweenTheTwoPossibilities(double count, boolean right) throws IOException {

        assertFaults(
                right ? List.of() : List.of(Fault.WRONG_ESTIMATE),
                new Write(
                        firstKey(hash -> hash >= 0), Operation.PUT, page(700), Outcome.UNKNOWN, 0, SECOND, 2 * SECOND),
                estimate(Panel.Measure.COUNT, count));
    }

    /** The sample then has one page each in English, German and French. Such a count is within 500%. */
    @ParameterizedTest
    @CsvSource({
        "eng, 0.25, 0, true",
        "eng, 0, 0, false",
        "eng, 5, 0, false",
        "eng deu, 0.25, 0, false",
        "eng, 0.25, 3, false"
    })
    void aFewRoughFiguresMayBeBlankIfTheAnswerSaysSo(String blank, double blankAbove, int top, boolean right)
            throws IOException {
        List<String> keys = IntStream.range(0, 100)
                .mapToObj(number -> "de.example/" + number)
                .filter(key -> Coverage.hash(key) >= 0)
                .toList();
        List<Group> groups = Stream.of("eng", "deu", "fra")
                .map(language -> new Group(language, blank.contains(language) ? Double.NaN : 2))
                .toList();
        Panel panel =
                new Panel(Panel.Dimension.LANG, Panel.Measure.COUNT, null, null, null, null, null, null, null, top);
        assertFaults(
                right ? List.of() : List.of(Fault.WRONG_ESTIMATE),
                put(new Seen(keys.get(0), 7, new Page(7, "host", "deu", "text/html", 200, 1, 0))),
                put(new Seen(keys.get(1), 8, new Page(8, "host", "fra", "text/html", 200, 1, 0))),
                new Event.Estimate(stamp("50", 8, 9), panel, groups, blankAbove));
    }

    /** The whole table then has two pages in English, and one each in German and French. */
    @ParameterizedTest
    @CsvSource({"eng deu, true", "eng fra, false", "deu fra, false", "eng, false", "eng deu fra, false"})
    void aRankingHasItsTopGroupsAndAmongEqualsTheFirstByName(String languages, boolean right) throws IOException {
        Panel topTwo =
                new Panel(Panel.Dimension.LANG, Panel.Measure.COUNT, null, null, null, null, null, null, null, 2);
        List<Group> groups = Stream.of(languages.split(" "))
                .map(language -> new Group(language, language.equals("eng") ? 2 : 1))
                .toList();
        assertFaults(
                right ? List.of() : List.of(Fault.WRONG_ESTIMATE),
                put(new Seen("de.example/", 7, new Page(7, "host", "deu", "text/html", 200, 1, 0))),
                put(new Seen("fr.example/", 8, new Page(8, "host", "fra", "text/html", 200, 1, 0))),
                new Event.Estimate(stamp("100", 8, 9), topTwo, groups, 0));
    }

    @Test
    void aWatermarkUnderTheReadersMinimumFails() throws IOException {
        Stamp under = new Stamp("50", 5, 9_000, false, 10_000, 6, false, 7 * SECOND, 7 * SECOND + 1);
        assertFaults(List.of(Fault.WATERMARK_WENT_BACK), listing(under, KEPT_SECOND));
    }

    @Test
    void anAcknowledgedWriteThatTheSourceLostFails() throws IOException {
        assertFaults(List.of(Fault.MISSING_ROW), sourceRead(UNSAMPLED, 7));
    }

    @Test
    void aStaleReadOfTheSourceFails() throws IOException {
        assertFaults(List.of(Fault.STALE_VERSION), sourceRead(KEPT, 7, KEPT_FIRST));
    }

    @Test
    void aLaterWriteWithAnEarlierTimestampFails() throws IOException {
        assertFaults(
                List.of(Fault.WRITES_OUT_OF_ORDER),
                new Write(UNSAMPLED, Operation.PUT, page(700), Outcome.APPLIED, 4, 7 * SECOND, 8 * SECOND));
    }

    @Test
    void anUpdateOfNoRowFails() throws IOException {
        assertFaults(
                List.of(Fault.WRONG_WRITE_OUTCOME),
                new Write(DELETED, Operation.UPDATE, page(700), Outcome.APPLIED, 7, 7 * SECOND, 8 * SECOND));
    }

    @Test
    void anUnknownWriteMayShowButThenHasToStay() throws IOException {
        assertFaults(
                List.of(Fault.STALE_VERSION),
                new Write(KEPT, Operation.PUT, page(700), Outcome.UNKNOWN, 0, 7 * SECOND, 8 * SECOND),
                listing(stamp("50", 6, 8), KEPT_SECOND),
                listing(stamp("50", 7, 9), new Seen(KEPT, 7, page(700))),
                listing(stamp("50", 8, 10), KEPT_SECOND));
    }

    @Test
    void samplesThatDisagreeAboutAnUnknownDeleteAreNotNested() throws IOException {
        assertFaults(
                List.of(Fault.SAMPLES_NOT_NESTED),
                new Write(KEPT, Operation.DELETE, null, Outcome.UNKNOWN, 0, 7 * SECOND, 8 * SECOND),
                listing(stamp("50", 9, 9)),
                listing(stamp("100", 9, 9), KEPT_SECOND, UNSAMPLED_ROW));
    }

    @ParameterizedTest
    @EnumSource
    void aWriteThatWaitedTooLongFailsOnRequestWhateverItsOutcome(Outcome outcome) throws IOException {
        Operation operation = outcome == Outcome.SKIPPED ? Operation.UPDATE : Operation.PUT;
        record(new Write(DELETED, operation, page(700), outcome, 7, 7 * SECOND, 37 * SECOND));

        assertThat(Checker.of(List.of(dir), Checker.Scope.WHOLE_TABLE)
                        .requireWritesWithin(Duration.ofSeconds(10))
                        .verdict()
                        .faults())
                .containsExactly(Fault.WRITES_STALLED);
    }

    @Test
    void aHistoryWithoutReadsProvesNothing() throws IOException {
        events.removeIf(event -> !(event instanceof Write));

        assertFaults(List.of(Fault.NOTHING_TO_CHECK));
    }

    @ParameterizedTest
    @CsvSource({"100, 5, 2,", "100, 5, 1, WRONG_ESTIMATE", "50, 5, 1,", "50, 1, 1, WATERMARK_WENT_BACK"})
    void anAutomaticReadOfTheSourceIsCheckedAsFarAsTheHistoryHasItsKeys(
            String covered, long timestamp, double count, Fault fault) throws IOException {
        coverage = new Coverage(covered, false, 1);
        Panel panel = new Panel(Panel.Dimension.LANG, Panel.Measure.COUNT, null, null, 200, null, null, null, null, 0);

        assertFaults(
                Stream.ofNullable(fault).toList(),
                new Event.Estimate(stamp(Stamp.SOURCE, timestamp, 7), panel, List.of(new Group("eng", count)), 0));
    }
}
