package io.minitable.estimate;

import io.minitable.estimate.Growth.Reach;
import io.minitable.sql.function.TimeFields;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Relation.Sort;
import io.minitable.sql.tree.Relation.Unnest;
import io.minitable.sql.tree.Relation.Windowing;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Growth} of one expression over sampled rows. Only one table's tails can be followed. */
final class GrowthReader {
    private static final Set<String> CYCLIC_FIELDS =
            Set.of("second", "minute", "hour", "day", "dow", "isodow", "doy", "week", "month", "quarter");

    private final Inquiry inquiry;
    private final boolean entersSites;
    private final Map<Variable, Scalar> definitions = new HashMap<>();
    private final Map<Variable, Scan> scans = new HashMap<>();
    private final Map<Variable, Relation> groupings = new HashMap<>();
    private final Map<Variable, Growth> known = new HashMap<>();
    private @Nullable Scan followed;
    private Reach withoutTail = Reach.UNKNOWN;

    GrowthReader(Relation rows, Inquiry inquiry) {
        this(rows, inquiry, false);
    }

    /** For an expression of each site's aggregates, as it would be if each row were a site. */
    static GrowthReader ofLoneRows(Relation sites, Inquiry inquiry) {
        return new GrowthReader(sites, inquiry, true);
    }

    private GrowthReader(Relation rows, Inquiry inquiry, boolean entersSites) {
        this.entersSites = entersSites;
        this.inquiry = inquiry;
        collect(rows);
    }

    /** Whether a side of the expression would be unknown even if all its columns' tails were at hand. */
    static boolean isUntracked(Scalar value, Relation rows, Inquiry inquiry) {
        var reader = new GrowthReader(rows, inquiry);
        reader.withoutTail = Reach.KNOWN;
        return reader.read(value).absolute().above() == Reach.UNKNOWN;
    }

    private void collect(Relation rows) {
        switch (rows) {
            case Scan scan -> scan.columns().forEach(column -> scans.put(column, scan));
            case Project project -> {
                definitions.putAll(Trees.definitions(project.bindings().stream()
                        .filter(binding -> !binding.value().equals(binding.variable()))
                        .toList()));
                collect(project.input());
            }
            case Relation.Aggregation bySite when entersSites -> collect(FollowTails.ofLoneRows(bySite));
            case Relation.Aggregation groups -> groups.columns().forEach(column -> groupings.put(column, groups));
            case Filter _, Join _, Sort _, Windowing _, Unnest _ ->
                rows.inputs().forEach(this::collect);
            default -> {}
        }
    }

    /** The scan whose columns the expression has turned out to grow with. */
    Optional<Scan> followed() {
        return Optional.ofNullable(followed);
    }

    Growth read(Scalar scalar) {
        if (Growth.isNothing(scalar)) {
            return Growth.between(0, 0);
        }
        if (scalar.type().is(PgType.BOOL)) {
            return Growth.between(0, 1);
        }
        return switch (scalar) {
            case Scalar _ when !Numbers.isNumber(scalar.type()) -> Growth.UNKNOWN;
            case Constant(Number number, var _) -> Growth.between(number.doubleValue(), number.doubleValue());
            case Cast cast -> read(cast.value());
            case Call call -> call(call);
            case Variable variable -> {
                Growth growth = known.get(variable);
                if (growth == null) {
                    growth = definitions.containsKey(variable) ? read(definitions.get(variable)) : column(variable);
                    known.put(variable, growth);
                }
                yield growth;
            }
            default -> Growth.UNKNOWN;
        };
    }

    /** Of any other table's column, only the sign is known: its large values may be joined to rare rows. */
    private Growth column(Variable variable) {
        Scan scan = scans.get(variable);
        if (scan == null || !(scan.table() instanceof Table.Stored table)) {
            return Growth.UNKNOWN;
        }
        int position = scan.columns().indexOf(variable);
        if (position == table.schema().columns().size()) {
            return Growth.between(0, 1);
        }
        if (followed == null && inquiry.isSampled(scan)) {
            followed = scan;
        }
        var column = new StoredColumn(table, position);
        Set<StoredColumn> columns = scan.equals(followed) ? Set.of(column) : Set.of();
        Growth growth = inquiry.tail(column)
                .map(tail -> new Growth(
                        tail.hasNegative() ? Reach.KNOWN : Reach.NONE, Reach.KNOWN, tail.typicalSize(), columns))
                .orElse(new Growth(withoutTail, withoutTail, 1, columns));
        return columns.isEmpty() ? growth.unlimited() : growth;
    }

    private Growth call(Call call) {
        List<Scalar> arguments = call.arguments();
        return switch (call.name()) {
            case "+" -> sum(arguments, false);
            case "-" -> arguments.size() == 1 ? read(arguments.getFirst()).negated() : sum(arguments, true);
            case "*" -> read(arguments.getFirst()).times(read(arguments.getLast()));
            case "/" -> read(arguments.getFirst()).times(reciprocal(arguments.getLast()));
            case "%", "mod" ->
                arguments.getLast() instanceof Constant(Number modulus, var _)
                        ? Growth.between(-modulus.doubleValue(), modulus.doubleValue())
                        : read(arguments.getFirst());
            case "power", "pow", "^" ->
                arguments.getLast() instanceof Constant(Number exponent, var _) && exponent.doubleValue() >= 0
                        ? power(arguments.getFirst(), exponent.doubleValue())
                        : Growth.UNKNOWN;
            case "sqrt", "|/" -> power(arguments.getFirst(), 0.5);
            case "abs", "@" -> read(arguments.getFirst()).absolute();
            case "round", "trunc", "floor", "ceil", "ceiling", "cbrt" -> read(arguments.getFirst());
            // A logarithm of any finite double lies within a few hundred of zero.
            case "ln", "log", "log10", "sign", "sin", "cos", "tanh", "atan" -> Growth.between(-1, 1);
            case "extract" ->
                !arguments.getLast().type().is(PgType.INTERVAL)
                                && CYCLIC_FIELDS.contains(TimeFields.field(arguments.getFirst()))
                        ? Growth.between(0, 1)
                        : Growth.UNKNOWN;
            case "random", "width_bucket" -> Growth.between(0, 1);
            case "length", "char_length", "character_length", "octet_length", "cardinality", "array_length", "exp" ->
                Growth.UNKNOWN.absolute();
            case "least" ->
                arguments.stream().map(this::read).reduce(Growth::least).orElseThrow();
            case "greatest" ->
                arguments.stream()
                        .map(argument -> read(argument).negated())
                        .reduce(Growth::least)
                        .orElseThrow()
                        .negated();
            case "nullif" -> read(arguments.getFirst());
            case "coalesce" -> choice(arguments);
            case "case" ->
                choice(IntStream.range(0, arguments.size())
                        .filter(i -> i % 2 == 1 || i == arguments.size() - 1)
                        .mapToObj(arguments::get)
                        .toList());
            default -> Growth.UNKNOWN;
        };
    }

    /** The stored floats that the value is computed from. Those that it only compares pass nothing on. */
    Set<StoredColumn> floatInputsOf(Scalar value) {
        Set<StoredColumn> inputs = new LinkedHashSet<>();
        addFloatInputs(value, inputs, new HashSet<>());
        return inputs;
    }

    private void addFloatInputs(Scalar value, Set<StoredColumn> inputs, Set<Scalar> visited) {
        if (value.type().is(PgType.BOOL) || !visited.add(value)) {
            return;
        }
        Scalar definition = definitions.get(value);
        Relation groups = groupings.get(value);
        Scan scan = scans.get(value);
        if (definition != null) {
            addFloatInputs(definition, inputs, visited);
        } else if (groups != null) {
            inputs.addAll(ofLoneRows(groups, inquiry).floatInputsOf(value));
        } else if (scan != null
                && scan.table() instanceof Table.Stored table
                && (value.type().is(PgType.FLOAT4) || value.type().is(PgType.FLOAT8))) {
            inputs.add(new StoredColumn(table, scan.columns().indexOf(value)));
        } else {
            value.children().forEach(part -> addFloatInputs(part, inputs, visited));
        }
    }

    /** A constant term is in every row, and so makes no outliers. */
    private Growth sum(List<Scalar> terms, boolean subtracts) {
        Growth last = read(terms.getLast());
        List<Growth> parts = List.of(read(terms.getFirst()), subtracts ? last.negated() : last);
        return terms.stream().anyMatch(Constant.class::isInstance)
                ? parts.getFirst().or(parts.getLast())
                : mix(parts);
    }

    private Growth choice(List<Scalar> results) {
        return mix(results.stream().map(this::read).toList());
    }

    private static Growth mix(List<Growth> parts) {
        return parts.stream().map(part -> part.among(parts)).reduce(Growth::or).orElseThrow();
    }

    /** A tail has a column's largest values, not those nearest to zero. */
    private Growth reciprocal(Scalar divisor) {
        Growth growth = read(divisor);
        return (isConstant(divisor) ? growth : growth.unlimited()).withSize(1 / growth.size());
    }

    private boolean isConstant(Scalar value) {
        Scalar definition = value instanceof Cast cast ? cast.value() : definitions.get(value);
        return value instanceof Constant || (definition != null && isConstant(definition));
    }

    private Growth power(Scalar base, double exponent) {
        Growth growth = read(base);
        return (exponent % 2 == 1 ? growth : growth.absolute()).withSize(Math.pow(growth.size(), exponent));
    }
}
