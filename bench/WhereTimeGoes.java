import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;

/**
 * Divides panels' times among their phases, from the flight recordings of all gateways and sample servers.
 *
 * <pre>java bench/WhereTimeGoes.java FOLDER RATE FROM UNTIL</pre>
 *
 * <p>It takes the panels on one sample, such as 1%, that began between two times, in seconds since the Unix epoch. It prints means, in
 * milliseconds, for the middle fifth by age, the oldest 1% and the slowest 1%. No duration spans two machines' clocks.
 */
public final class WhereTimeGoes {
    private static final int NAMED = 6;
    private static final int TEXT_LENGTH = 150;

    /** What a shard's answer spends its time on. */
    enum Part {
        COMPUTING,
        /** For the changes up to the watermark. */
        WAITING_FOR_WATERMARK,
        /** For a thread, or for another query's build of the same result. */
        WAITING_FOR_TURN,
        /** Begun but not running: a lock, the collector, the disk or the host. */
        HELD_UP,
        /** Outside the server's own account: the network, and both nodes' loops. */
        IN_TRANSIT,
        /** Before the request that was answered: asking another replica, or sending a join's side. */
        BEFORE_ASKING
    }

    record Served(double took, double admitted, double begun, double work) {}

    record Ask(long id, long shard, String server, String rate, long watermark, double start, double end, double age, boolean isAnswered) {}

    record Answer(String server, double took, Map<Part, Double> parts) {}

    /** The answers of all shards to one request, quickest first. */
    record Round(double start, long watermark, double age, List<Answer> answers) {
        Answer at(double share) {
            return answers.get((int) Math.ceil(share * answers.size()) - 1);
        }

        /** The part in which the last shard lost most to the middle one. */
        Part whyLast() {
            return Stream.of(Part.values())
                    .max(Comparator.comparing(part -> at(1).parts.get(part) - at(0.5).parts.get(part)))
                    .orElseThrow();
        }

        double tail() {
            return at(1).took - at(0.9).took;
        }
    }

    record Panel(String text, double start, double end, double work, List<Round> rounds) {
        double took() {
            return end - start;
        }

        double age() {
            return rounds.getLast().age + end - rounds.getLast().start;
        }

        /** A slow panel is run again at a later watermark, so this is of its last attempt. */
        double watermarkAge() {
            return rounds.stream()
                    .filter(round -> round.watermark == rounds.getLast().watermark)
                    .findFirst()
                    .orElseThrow()
                    .age;
        }

        double sum(ToDoubleFunction<Round> figure) {
            return rounds.stream().mapToDouble(figure).sum();
        }

        double before() {
            return rounds.getFirst().start - start;
        }
    }

    private final Map<Long, Served> served = new HashMap<>();
    private final Map<String, NavigableMap<Double, Ask>> asksBySession = new HashMap<>();
    private final Map<RecordedEvent, String> sessionByStatement = new HashMap<>();

    public static void main(String[] arguments) throws IOException {
        var report = new WhereTimeGoes();
        try (Stream<Path> files = Files.walk(Path.of(arguments[0]))) {
            for (Path file : files.filter(each -> each.toString().endsWith(".jfr")).toList()) {
                report.read(file);
            }
        }
        print(report.panels(arguments[1], Double.parseDouble(arguments[2]) * 1000, Double.parseDouble(arguments[3]) * 1000));
    }

    private void read(Path file) throws IOException {
        try (var recording = new RecordingFile(file)) {
            while (recording.hasMoreEvents()) {
                RecordedEvent event = recording.readEvent();
                switch (event.getEventType().getName()) {
                    case "minitable.Statement" -> sessionByStatement.put(event, file + " " + event.getLong("session"));
                    case "minitable.ShardAnswer" -> {
                        var ask = new Ask(
                                event.getLong("queryId"),
                                event.getLong("shard"),
                                event.getString("server"),
                                event.getString("rate"),
                                event.getLong("watermark"),
                                millis(event.getStartTime()),
                                millis(event.getEndTime()),
                                millis(event, "age"),
                                event.getBoolean("isAnswered"));
                        asksBySession
                                .computeIfAbsent(file + " " + event.getLong("session"), _ -> new TreeMap<>())
                                .put(ask.start, ask);
                    }
                    case "minitable.PartialQuery" ->
                        served.put(
                                event.getLong("queryId"),
                                new Served(
                                        millis(event, "duration"),
                                        millis(event, "admitted"),
                                        millis(event, "begun"),
                                        millis(event, "work")));
                    default -> {}
                }
            }
        }
    }

    private static double millis(Instant time) {
        return time.getEpochSecond() * 1e3 + time.getNano() / 1e6;
    }

    private static double millis(RecordedEvent event, String field) {
        return event.getDuration(field).toNanos() / 1e6;
    }

    private List<Panel> panels(String rate, double from, double until) {
        List<Panel> panels = new ArrayList<>();
        sessionByStatement.forEach((statement, session) -> {
            double start = millis(statement.getStartTime());
            double end = millis(statement.getEndTime());
            List<Ask> asks = List.copyOf(asksBySession
                    .getOrDefault(session, new TreeMap<>())
                    .subMap(start, end)
                    .values());
            List<Round> rounds = roundsOf(asks, end);
            if (from <= start && start < until && !rounds.isEmpty() && asks.stream().anyMatch(ask -> ask.rate.equals(rate))) {
                panels.add(new Panel(statement.getString("text"), start, end, millis(statement, "work"), rounds));
            }
        });
        return panels;
    }

    /** A round ends when a shard that has answered in it is asked again. */
    private List<Round> roundsOf(List<Ask> asks, double end) {
        List<Round> rounds = new ArrayList<>();
        for (int next = 0; next < asks.size(); ) {
            Ask first = asks.get(next);
            Map<Long, Ask> quickest = new HashMap<>();
            for (; next < asks.size(); next++) {
                Ask ask = asks.get(next);
                if (quickest.containsKey(ask.shard) && quickest.get(ask.shard).end <= ask.start) {
                    break;
                } else if (ask.isAnswered && ask.end <= end) {
                    quickest.merge(ask.shard, ask, (one, other) -> one.end <= other.end ? one : other);
                }
            }
            if (!quickest.isEmpty()) {
                rounds.add(new Round(
                        first.start,
                        first.watermark,
                        first.age,
                        quickest.values().stream()
                                .map(ask -> answer(ask, first.start))
                                .sorted(Comparator.comparing(Answer::took))
                                .toList()));
            }
        }
        return rounds;
    }

    /** A server that was killed has left no recording, so all its time counts as transit. */
    private Answer answer(Ask ask, double roundStart) {
        Served server = served.getOrDefault(ask.id, new Served(0, 0, 0, 0));
        double running = server.took - server.begun;
        Map<Part, Double> parts = new EnumMap<>(Part.class);
        parts.put(Part.BEFORE_ASKING, ask.start - roundStart);
        parts.put(Part.WAITING_FOR_WATERMARK, server.admitted);
        parts.put(Part.WAITING_FOR_TURN, server.begun - server.admitted);
        parts.put(Part.COMPUTING, Math.min(running, server.work));
        parts.put(Part.HELD_UP, Math.max(0, running - server.work));
        parts.put(Part.IN_TRANSIT, ask.end - ask.start - server.took);
        return new Answer(ask.server, ask.end - roundStart, parts);
    }

    private static void print(List<Panel> panels) {
        List<Panel> slowest = between(0.99, 1, Panel::took, panels);
        List<List<Panel>> groups = List.of(between(0.4, 0.6, Panel::age, panels), between(0.99, 1, Panel::age, panels), slowest);
        System.out.printf("| %d panels | typical | oldest 1%% | slowest 1%% |%n| --- | --: | --: | --: |%n", panels.size());
        row("answer age", groups, Panel::age);
        row("the watermark's age when shards were first asked at it", groups, Panel::watermarkAge);
        row("panel time", groups, Panel::took);
        row("rounds", groups, panel -> panel.rounds.size());
        row("on the gateway, before the first round", groups, Panel::before);
        row("until half of the shards had answered", groups, panel -> panel.sum(round -> round.at(0.5).took));
        row("until 90% had", groups, panel -> panel.sum(round -> round.at(0.9).took));
        row("until the last had", groups, panel -> panel.sum(round -> round.at(1).took));
        row("on the gateway, between and after rounds", groups, panel -> panel.took() - panel.before() - panel.sum(round -> round.at(1).took));
        row("the gateway's CPU", groups, Panel::work);
        for (Part part : Part.values()) {
            row("a shard among the first 90%: " + label(part), groups, panel -> panel.sum(round -> round.answers.stream()
                    .filter(answer -> answer.took <= round.at(0.9).took)
                    .mapToDouble(answer -> answer.parts.get(part))
                    .average()
                    .orElseThrow()));
        }
        for (Part part : Part.values()) {
            row("the tail, where the last shard lost most " + label(part), groups, panel -> panel.sum(round -> round.whyLast() == part ? round.tail() : 0));
        }
        printShares("Servers' shares of all tails", panels.stream().flatMap(panel -> panel.rounds.stream()).toList(), round -> round.at(1).server, Round::tail);
        printShares("Panels' shares of the slowest 1%", slowest, WhereTimeGoes::kindOf, _ -> 1);
        printShares("Panels' shares of all time", panels, WhereTimeGoes::kindOf, Panel::took);
    }

    private static String label(Part part) {
        return part.name().toLowerCase().replace('_', ' ');
    }

    private static String kindOf(Panel panel) {
        String text = panel.text.replaceAll("'[^']*'|\\d+", "?").replaceAll("\\s+", " ");
        return text.substring(0, Math.min(text.length(), TEXT_LENGTH));
    }

    private static List<Panel> between(double low, double high, ToDoubleFunction<Panel> order, List<Panel> panels) {
        return panels.stream()
                .sorted(Comparator.comparingDouble(order))
                .toList()
                .subList((int) (low * panels.size()), (int) (high * panels.size()));
    }

    private static void row(String name, List<List<Panel>> groups, ToDoubleFunction<Panel> figure) {
        System.out.println(groups.stream()
                .map(group -> "%,.1f".formatted(group.stream().mapToDouble(figure).average().orElse(0)))
                .collect(Collectors.joining(" | ", "| " + name + " | ", " |")));
    }

    private static <T> void printShares(String title, List<T> items, Function<T, String> name, ToDoubleFunction<T> weight) {
        double total = items.stream().mapToDouble(weight).sum();
        System.out.println("\n" + title + ":");
        items.stream().collect(Collectors.groupingBy(name, Collectors.summingDouble(weight))).entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(NAMED)
                .forEach(entry -> System.out.printf("  %3.0f%% %s%n", 100 * entry.getValue() / total, entry.getKey()));
    }
}
