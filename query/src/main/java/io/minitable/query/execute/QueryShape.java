package io.minitable.query.execute;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound query without its times, which is what a panel's refreshes have in common. Names, views, settings and parameters have been
 * resolved by then, so two queries of one shape compute the same but for those times.
 *
 * <p>{@code ts >= '2027-01-07' AND ts < '2027-01-08'} becomes {@code ts >= $1 AND ts < $2}. Literals that are equal share a parameter.
 * The order of the times and about how far apart they lie belong to the shape, so the last hour and the last month are two.
 */
final class QueryShape {
    /** With more, they are a list of values and no window. The rest stay in the tree. */
    private static final int MAX_TIMES = 8;

    private static final int MAX_PARAMETERS = 64;
    private static final int BYTES_A_PART = 64;

    private static final Set<String> VALUE_TESTS = Set.of("=", "<>", "in");
    private static final Set<String> THRESHOLD_TESTS = Set.of("<", "<=", ">", ">=");

    /** Some tools leave the reading of a time to {@code to_timestamp}. */
    private static final Pattern WRITTEN_TIME =
            Pattern.compile("(\\d{4})-(\\d\\d)-(\\d\\d)[ T](\\d\\d):(\\d\\d):(\\d\\d)[\\d.:+Z-]{0,16}");

    private final Relation relation;
    private final List<Integer> distances;
    private final List<Relation.Scan> scans;
    private final int hash;
    private final long size;

    /** A shape, and the times that one query has in the places of its parameters. */
    record Instance(QueryShape shape, Literals literals) {
        /**
         * With parameters for the values of its filters too, as in {@code lang IN ($3, $4) AND bytes > $5}, so that all the analysts of a
         * panel can share its plan. What a key is compared with stays, since that decides which rows are sampled.
         */
        Instance withoutFilters() {
            Set<Variable> columns =
                    shape.scans.stream().flatMap(QueryShape::valueColumnsOf).collect(toSet());
            List<Constant> values = new ArrayList<>(literals.values());
            Relation unfiltered = Trees.replaceAll(
                    shape.relation,
                    scalar -> scalar instanceof Scalar.Call test
                                    && (THRESHOLD_TESTS.contains(test.name()) || VALUE_TESTS.contains(test.name()))
                                    && isOf(columns, test.arguments().getFirst())
                                    && values.size() + test.arguments().size() <= MAX_PARAMETERS
                            ? test.map(operand -> parameterFor(operand, values))
                            : scalar);
            return new Instance(new QueryShape(unfiltered, shape.distances, shape.size), new Literals(values));
        }
    }

    private static Stream<Variable> valueColumnsOf(Relation.Scan scan) {
        return scan.table() instanceof Table.Stored table
                ? table.schema().valueColumns().stream()
                        .filter(position ->
                                !table.schema().columns().get(position).isGenerated())
                        .map(scan.columns()::get)
                : Stream.empty();
    }

    /** Whether it is a value of one row, computed from these columns alone. */
    private static boolean isOf(Set<Variable> columns, Scalar value) {
        Set<Variable> used = Trees.variables(value);
        return !used.isEmpty()
                && columns.containsAll(used)
                && !Scalars.contains(
                        value,
                        part -> !(part instanceof Variable
                                || part instanceof Constant
                                || part instanceof Scalar.Call
                                || part instanceof Scalar.Cast));
    }

    private static Scalar parameterFor(Scalar operand, List<Constant> values) {
        if (!(operand instanceof Constant constant) || constant.value() == null) {
            return operand;
        } else if (!values.contains(constant)) {
            values.add(constant);
        }
        return new Scalar.Parameter(values.indexOf(constant) + 1, constant.type());
    }

    private QueryShape(Relation relation, List<Integer> distances, long size) {
        this.size = size;
        this.relation = relation;
        this.scans = Trees.scans(relation);
        this.distances = distances;
        this.hash = 31 * relation.hashCode() + distances.hashCode();
    }

    private static List<Integer> distancesOf(List<Long> seconds) {
        List<Integer> distances = new ArrayList<>();
        for (int i = 0; i < seconds.size(); i++) {
            for (int j = 0; j < i; j++) {
                long distance = seconds.get(i) - seconds.get(j);
                distances.add(Long.signum(distance) * (Long.SIZE - Long.numberOfLeadingZeros(Math.abs(distance))));
            }
        }
        return distances;
    }

    static Instance of(Relation query) {
        List<Constant> times = new ArrayList<>();
        List<Long> seconds = new ArrayList<>();
        long[] size = {0};
        Relation timeless = Trees.replaceAll(query, scalar -> {
            size[0] += scalar instanceof Constant literal ? sizeOf(literal.value()) : 1;
            if (!(scalar instanceof Constant constant)) {
                return scalar;
            }
            OptionalLong second = secondOf(constant.value());
            if (second.isPresent() && times.size() < MAX_TIMES && !times.contains(constant)) {
                times.add(constant);
                seconds.add(second.getAsLong());
            }
            int index = second.isPresent() ? times.indexOf(constant) : -1;
            return index < 0 ? scalar : new Scalar.Parameter(index + 1, constant.type());
        });
        return new Instance(new QueryShape(timeless, distancesOf(seconds), size[0]), new Literals(times));
    }

    private static long sizeOf(@Nullable Object value) {
        return 1
                + switch (value) {
                    case String text -> text.length() / BYTES_A_PART;
                    case byte[] bytes -> bytes.length / BYTES_A_PART;
                    case ByteString bytes -> bytes.size() / BYTES_A_PART;
                    case BigDecimal number -> number.precision() / BYTES_A_PART;
                    case List<?> elements ->
                        elements.stream().mapToLong(QueryShape::sizeOf).sum();
                    case null, default -> 0;
                };
    }

    /** The parts of its expressions. A long constant counts as several. */
    long size() {
        return size;
    }

    /** Empty unless the value is a time of the years 1 to 9999. Infinity stays in the tree. */
    private static OptionalLong secondOf(@Nullable Object value) {
        try {
            LocalDateTime time = switch (value) {
                case Instant instant -> LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
                case LocalDateTime local -> local;
                case LocalDate date -> date.atStartOfDay();
                case String text -> timeIn(text);
                case null, default -> null;
            };
            return time == null || time.getYear() < 1 || time.getYear() > 9999
                    ? OptionalLong.empty()
                    : OptionalLong.of(time.toEpochSecond(ZoneOffset.UTC));
        } catch (DateTimeException noTime) {
            return OptionalLong.empty();
        }
    }

    private static @Nullable LocalDateTime timeIn(String text) {
        Matcher fields = WRITTEN_TIME.matcher(text);
        if (!fields.matches()) {
            return null;
        }
        int[] field = IntStream.rangeClosed(1, 6)
                .map(i -> Integer.parseInt(fields.group(i)))
                .toArray();
        return LocalDateTime.of(field[0], field[1], field[2], field[3], field[4], field[5]);
    }

    /** The query, with parameters for its times. */
    Relation relation() {
        return relation;
    }

    List<Relation.Scan> scans() {
        return scans;
    }

    /** A hash that is equal for the shapes of one <em>family</em>, which differ only in their constants. */
    int familyHash() {
        Relation bare = Trees.replaceAll(
                relation, scalar -> scalar instanceof Constant constant ? new Constant(null, constant.type()) : scalar);
        return 31 * bare.hashCode() + distances.hashCode();
    }

    /**
     * A hash that is equal for shapes that are <em>similar</em>: they differ only in how far apart their times lie, and in thresholds that are
     * between the same two powers of 4. So {@code ms > 1200} is similar to {@code ms > 3000}, but {@code lang = 'en'} is not to {@code lang = 'de'}.
     */
    int similarityHash() {
        return Trees.replaceAll(
                        relation,
                        scalar -> scalar instanceof Scalar.Call test && THRESHOLD_TESTS.contains(test.name())
                                ? test.map(QueryShape::magnitudeOf)
                                : scalar)
                .hashCode();
    }

    private static Scalar magnitudeOf(Scalar operand) {
        if (!(operand instanceof Constant constant && constant.value() instanceof Number threshold)) {
            return operand;
        }
        double value = threshold.doubleValue();
        return new Constant(Math.scalb(Math.signum(value), Math.getExponent(value) & ~1), SqlType.DOUBLE);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof QueryShape shape
                && hash == shape.hash
                && distances.equals(shape.distances)
                && relation.equals(shape.relation);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
