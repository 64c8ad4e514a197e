package io.minitable.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Column;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Sampling;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.protocol.ViewDescriptor.Source;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import io.minitable.types.time.Regions;
import java.math.BigDecimal;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables, views and functions that one statement names. A view is bound as its text would be in a subquery, except that its
 * sources and their columns go by the names that they had when it was made, and columns added since are not seen. The text of a
 * view or a function calls only the functions that it called then, whatever has been defined since and whoever uses it.
 */
final class Relations {
    private static final String USER_SCHEMA = "public";
    private static final List<String> SYSTEM_SCHEMAS = List.of("pg_catalog", "information_schema", "minitable");

    private record Origin(Source.Builder source, int position) {}

    private final BindContext context;
    private final Map<Name, Source.Builder> sources = new LinkedHashMap<>();
    private final Map<Scalar, Origin> origins = new HashMap<>();

    /** The columns that tables and views have today, by those that the statement or a view knows. */
    private final Map<List<Named>, List<Named>> wholeRows = new HashMap<>();

    /** By view or function, the names in its {@code regclass} literals that its sources lack. */
    private final SetMultimap<String, Name> unrecordedLiterals = LinkedHashMultimap.create();

    private boolean recording;
    private boolean isLenient;

    /** The view or function whose text is being bound. */
    private @Nullable ViewDescriptor inside;

    private Optional<Clock> storedClock = Optional.empty();
    private boolean isInDefault;
    private @Nullable ViewDescriptor supposed;

    Relations(BindContext context) {
        this.context = context;
    }

    Output open(Name written, @Nullable BigDecimal samplePercent, List<String> sampleBy) {
        Optional<Source> pinned = sourceWritten(written.toString());
        Name name = meaningOf(written);
        ViewDescriptor view = context.namespace().view(name).orElse(null);
        Table table = view == null ? context.namespace().table(name).orElseThrow(() -> Failures.noTable(name)) : null;
        if (samplePercent != null && !(table instanceof Table.Stored)) {
            throw Errors.unsupported("TABLESAMPLE of anything but a table");
        }
        Output output;
        if (table == null) {
            output = expand(requireNonNull(view));
        } else {
            context.budget().spend(table.columns().size());
            Table read = table instanceof Table.Stored stored
                    ? stored.sampledBy(Sampling.of(stored.schema(), sampleBy))
                    : table;
            output = Output.of(context.scan(read, samplePercent));
        }
        if (recording && inside == null && !(table instanceof Table.Virtual)) {
            record(written, output);
        } else if (recording
                && inside == null
                && table != null
                && !context.namespace()
                        .table(ofSystem(written))
                        .map(Table::columns)
                        .equals(Optional.of(table.columns()))) {
            throw Errors.unsupported("a view that names \"" + written + "\" without its schema");
        }
        Output known = pinned.map(source -> asKnown(output, source)).orElse(output);
        wholeRows.put(visible(known), visible(output));
        return known;
    }

    /** The name that a {@code regclass} literal stands for. In a view or a function it keeps to its relation, as a name in FROM does. */
    String relationLiteral(String text) {
        if ((inside == null && !isInNewDefinition()) || text.matches("[0-9]+")) {
            return text;
        }
        Name written = Parser.parseName(text);
        if (inside != null) {
            Name name = meaningOf(written);
            if (sourceWritten(written.toString()).isEmpty()
                    && (name.schema() == null || name.schema().equals(USER_SCHEMA))) {
                unrecordedLiterals.put(inside.getName(), written);
            }
            return Stream.concat(Stream.ofNullable(name.schema()), Stream.of(name.name()))
                    .map(part -> '"' + part.replace("\"", "\"\"") + '"')
                    .collect(Collectors.joining("."));
        }
        if (exists(written)) {
            var _ = open(written, null, List.of());
        }
        return text;
    }

    private Name meaningOf(Name written) {
        return sourceWritten(written.toString())
                .map(source -> new Name(USER_SCHEMA, source.getName()))
                .orElseGet(() -> inside == null ? written : ofSystem(written));
    }

    private static List<Named> visible(Output output) {
        return output.columns().stream().filter(column -> !column.hidden()).toList();
    }

    /** An alias renames no column in the whole row of a table or a view. */
    void noteAlias(Output rows, Output renamed) {
        Optional.ofNullable(wholeRows.get(visible(rows))).ifPresent(row -> wholeRows.put(visible(renamed), row));
    }

    /** Even in a view, a whole row has the columns that its table has now, so it depends on none of them. That of a join lists them. */
    List<Named> wholeRow(List<Named> columns) {
        if (!wholeRows.containsKey(columns)) {
            columns.forEach(column -> noteRead(column.value()));
        }
        return wholeRows.getOrDefault(columns, columns);
    }

    boolean isInStoredText() {
        return inside != null || isInDefault;
    }

    /** A view or a function keeps the meanings that it was made with. A default only computes new rows, and has the cluster's. */
    boolean hasMeaningsOf(ClusterVersion release) {
        return (inside == null ? context.clusterVersion() : ClusterVersion.stored(inside.getVersion()))
                .isAtLeast(release);
    }

    /** Whether this is the text of a view or a function that is being made. */
    boolean isInNewDefinition() {
        return recording && !isInStoredText();
    }

    /** Whether the text that is being bound may have the mistakes that release 0.4 accepted. */
    boolean isLenient() {
        return isLenient;
    }

    private Output expand(ViewDescriptor view) {
        return within(view, () -> bindStored(view.getSql(), sql -> bindText(view, sql)));
    }

    /** Stored text that today's rules reject is from an earlier release, and is read as that read it. */
    <T> T bindStored(String sql, Function<String, T> binding) {
        try {
            return binding.apply(isLenient ? Parser.withoutNationalPrefixes(sql) : sql);
        } catch (MinitableException rejection) {
            if (isLenient || !isInStoredText() || !rejection.state().code().matches("42.*|0A000|22P02|22007")) {
                throw rejection;
            }
            isLenient = true;
            try {
                return bindStored(sql, binding);
            } finally {
                isLenient = false;
            }
        }
    }

    private Output bindText(ViewDescriptor view, String sql) {
        context.budget().expectText(sql.length());
        return Output.of(new QueryBinder(context)
                .bind(Parser.parseQuery(sql), Scope.EMPTY)
                .renamed(
                        view.getName(),
                        view.getColumnsList().stream()
                                .map(ViewDescriptor.Column::getName)
                                .toList())
                .project(context));
    }

    /** Binds the text of a view or a function. */
    <T> T within(ViewDescriptor definition, Supplier<T> binding) {
        ViewDescriptor outer = inside;
        Optional<Clock> outerClock = storedClock;
        inside = definition;
        // A function of release 0.4 has no time of its own, and goes by the view that calls it.
        if (definition.getCreatedMicros() != 0 || !definition.hasFunction()) {
            storedClock = Optional.of(definition.getTimeZone())
                    .filter(zone -> !zone.isEmpty())
                    .map(zone -> Clock.fixed(Micros.toInstant(definition.getCreatedMicros()), Regions.restored(zone)));
        }
        try {
            return binding.get();
        } finally {
            inside = outer;
            storedClock = outerClock;
        }
    }

    Scalar withinDefault(Supplier<Scalar> binding) {
        isInDefault = true;
        try {
            return binding.get();
        } finally {
            isInDefault = false;
        }
    }

    /** From now on, defaults may call this function, though it has not been made. */
    void suppose(ViewDescriptor function) {
        supposed = function;
    }

    /** What a call may mean here. Stored text finds users' functions whatever the session's search path is. */
    List<Routine> routines(Name name) {
        List<Routine> onPath = context.namespace().routines(name);
        if (!isInStoredText() || (name.schema() != null && !name.schema().equals(USER_SCHEMA))) {
            return onPath;
        }
        return Streams.concat(
                        onPath.stream().filter(routine -> !(routine instanceof Routine.Defined)),
                        context.namespace().routines(new Name(USER_SCHEMA, name.name())).stream()
                                .filter(routine -> routine instanceof Routine.Defined(ViewDescriptor function)
                                        && (inside == null
                                                || sourceWritten(function.getName())
                                                        .isPresent())),
                        Optional.ofNullable(supposed).stream()
                                .filter(function -> inside == null
                                        && function.getFunction().getName().equals(name.name()))
                                .map(Routine.Defined::new))
                .toList();
    }

    private Optional<Source> sourceWritten(String written) {
        return Optional.ofNullable(inside).stream()
                .flatMap(definition -> definition.getSourcesList().stream())
                .filter(source -> source.getWrittenName().equals(written))
                .findFirst();
    }

    /** What a view means by a name that is not among its sources, which list no system table. */
    private Name ofSystem(Name written) {
        return written.schema() != null
                ? written
                : SYSTEM_SCHEMAS.stream()
                        .map(schema -> new Name(schema, written.name()))
                        .filter(name -> context.namespace().table(name).isPresent())
                        .findFirst()
                        .orElse(written);
    }

    private static Output asKnown(Output output, Source source) {
        List<Named> columns = new ArrayList<>();
        List<Scalar.Variable> byPosition = output.relation().columns();
        for (int position = 0; position < source.getColumnsCount(); position++) {
            if (!source.getColumns(position).isEmpty()) {
                columns.add(new Named(source.getColumns(position), byPosition.get(position)));
            }
        }
        output.columns().stream().filter(Named::hidden).forEach(columns::add);
        return new Output(output.relation(), columns);
    }

    /** How literals, such as {@code '2024-05-01'} or {@code 'now'}, are read in the view or function that is being bound, if it says. */
    Optional<Clock> storedClock() {
        return storedClock;
    }

    /** From now on, notes the tables, views and columns that the statement itself names. */
    void startRecording() {
        recording = true;
    }

    private void record(Name written, Output output) {
        Source.Builder source = sources.computeIfAbsent(
                written,
                _ -> Source.newBuilder().setWrittenName(written.toString()).setName(written.name()));
        Map<Scalar, Named> visible = new HashMap<>();
        output.columns().forEach(column -> visible.put(column.value(), column));
        source.clearColumns();
        for (Scalar.Variable variable : output.relation().columns()) {
            Named column = visible.get(variable);
            if (column == null || !column.hidden() || column.name().equals(Column.ROW_ID.name())) {
                origins.put(variable, new Origin(source, source.getColumnsCount()));
                source.addColumns(column == null || column.hidden() ? "" : column.name());
            }
        }
    }

    void noteCall(ViewDescriptor function) {
        if (recording && inside == null) {
            sources.put(
                    Name.of(function.getName()),
                    Source.newBuilder().setWrittenName(function.getName()).setName(function.getName()));
        }
    }

    /** Gives back what a column's name was found to mean. */
    Scalar noteRead(Scalar value) {
        Origin origin = recording ? origins.get(value) : null;
        if (origin != null && !origin.source.getReadColumnsList().contains(origin.position)) {
            origin.source.addReadColumns(origin.position);
        }
        return value;
    }

    /** Once it has been bound, the sources that it would have for its literals if a release after 0.4 had made it. */
    List<Source> unrecordedLiteralsOf(ViewDescriptor definition) {
        return unrecordedLiterals.get(definition.getName()).stream()
                .filter(written -> exists(new Name(USER_SCHEMA, written.name())))
                .map(written -> Source.newBuilder()
                        .setWrittenName(written.toString())
                        .setName(written.name())
                        .build())
                .toList();
    }

    private boolean exists(Name name) {
        return context.namespace().view(name).isPresent()
                || context.namespace().table(name).isPresent();
    }

    List<Source> recorded() {
        return sources.values().stream().map(Source.Builder::build).toList();
    }
}
