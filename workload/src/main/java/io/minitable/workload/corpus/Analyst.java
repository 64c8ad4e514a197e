package io.minitable.workload.corpus;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.minitable.core.SqlState;
import io.minitable.workload.corpus.Corpus.Panel;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** Someone who keeps ten panels, a set of filters and a window, and changes one panel at each refresh. */
public final class Analyst {
    private static final int PANELS = 10;
    private static final Duration SHORTEST_DRAG = Duration.ofMinutes(15);

    private final Corpus corpus;
    private final JsonNode filterHoles;
    private final RandomGenerator random;
    private final List<Panel> panels = new ArrayList<>();
    private final Map<String, String> filters = new HashMap<>();
    private final Map<String, Duration> windowsByTeam = new HashMap<>();

    /** A panel with its holes filled. */
    public record Statement(String panel, String sql) {}

    public Analyst(Corpus corpus, long seed) {
        this.corpus = corpus;
        this.filterHoles = corpus.holes().required("filters");
        this.random = new SplittableRandom(seed);
        String team = team(draw(corpus.panels(), Panel::weight));
        List<Panel> offered = new ArrayList<>(corpus.panels());
        offered.removeIf(panel -> !team(panel).equals(team));
        while (panels.size() < PANELS && !offered.isEmpty()) {
            panels.add(draw(offered, Panel::weight));
            offered.remove(panels.getLast());
        }
        filterHoles.properties().forEach(hole -> filters.put(hole.getKey(), drawValue(hole.getValue())));
        corpus.holes()
                .required("windows")
                .properties()
                .forEach(hole -> windowsByTeam.put(
                        hole.getKey(), Duration.ofSeconds(Long.parseLong(drawValue(hole.getValue())))));
    }

    public List<Statement> refresh(Instant now) {
        List<Panel> changeable = panels.stream()
                .filter(panel ->
                        panel.holes().contains("from") || !typedHoles(panel).isEmpty())
                .toList();
        Panel changed = changeable.isEmpty() ? null : changeable.get(random.nextInt(changeable.size()));
        return panels.stream()
                .map(panel -> panel.equals(changed) ? changed(panel, now) : usual(panel, now))
                .toList();
    }

    /** Any panel, with this analyst's filters and window. */
    public Statement usual(Panel panel, Instant now) {
        return fill(panel, filters, now, window(panel));
    }

    /** With a threshold that nobody has typed before, or else over a range that was dragged out on a chart. */
    private Statement changed(Panel panel, Instant now) {
        List<String> typed = typedHoles(panel);
        if (typed.isEmpty()) {
            long windowMillis = window(panel).toMillis();
            long shortest = SHORTEST_DRAG.toMillis();
            return fill(
                    panel,
                    filters,
                    now.minusMillis(random.nextLong(1_000, Math.max(1_001, windowMillis / 2))),
                    Duration.ofMillis(random.nextLong(shortest, Math.max(windowMillis, 2 * shortest))));
        }
        Map<String, String> values = new HashMap<>(filters);
        for (String hole : typed) {
            JsonNode range = filterHoles.required(hole).required("fresh");
            double value = random.nextDouble(
                    range.required("low").asDouble(), range.required("high").asDouble());
            values.put(hole, String.format(Locale.ROOT, "%." + range.required("decimals") + "f", value));
        }
        return fill(panel, values, now, window(panel));
    }

    private List<String> typedHoles(Panel panel) {
        return panel.holes().stream()
                .filter(hole -> filterHoles.path(hole).has("fresh"))
                .toList();
    }

    private Statement fill(Panel panel, Map<String, String> values, Instant end, Duration range) {
        List<JsonNode> buckets =
                Streams.stream(corpus.holes().required("buckets")).toList();
        JsonNode bucket = buckets.stream()
                .filter(each -> range.toSeconds() <= each.required("up_to").asLong())
                .findFirst()
                .orElse(buckets.getLast());
        String format =
                corpus.holes().required("formats").required(panel.style()).asText();
        return new Statement(panel.name(), Corpus.fill(panel.sql(), hole -> switch (hole) {
            case "now" -> write(end, format);
            case "from" -> write(end.minus(range), format);
            case "previous" -> write(end.minus(range.multipliedBy(2)), format);
            case "step", "grain" -> bucket.required(hole).asText();
            default ->
                values.computeIfAbsent(hole, _ -> {
                    throw SqlState.CONFIGURATION_ERROR.error("holes.json has no filter named " + hole);
                });
        }));
    }

    /** The format's fields are strftime's, and Java's formatter has the same letters for them. */
    private static String write(Instant time, String format) {
        ZonedDateTime utc = time.atZone(ZoneOffset.UTC);
        return String.format(Locale.ROOT, format.replace("%", "%1$t").replace("{ms}", "%1$tL"), utc);
    }

    private String team(Panel panel) {
        return corpus.holes().required("teams").required(panel.style()).asText();
    }

    private Duration window(Panel panel) {
        return windowsByTeam.computeIfAbsent(team(panel), team -> {
            throw SqlState.CONFIGURATION_ERROR.error("holes.json has no windows for " + team);
        });
    }

    private String drawValue(JsonNode hole) {
        return draw(
                        List.copyOf(hole.required("values").properties()),
                        value -> value.getValue().asDouble())
                .getKey();
    }

    private <T> T draw(List<T> choices, ToDoubleFunction<T> weight) {
        double left = random.nextDouble(choices.stream().mapToDouble(weight).sum());
        for (T choice : choices) {
            left -= weight.applyAsDouble(choice);
            if (left < 0) {
                return choice;
            }
        }
        return choices.getLast();
    }
}
