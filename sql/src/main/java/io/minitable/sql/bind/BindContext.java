package io.minitable.sql.bind;

import com.google.common.collect.Streams;
import io.minitable.core.ClusterVersion;
import io.minitable.core.SqlState;
import io.minitable.sql.bind.Collations.Derived;
import io.minitable.sql.function.FormerMistakes;
import io.minitable.sql.function.Letters;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.math.BigDecimal;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What the parts of the binder share while they work on one statement. */
final class BindContext implements Typing.Session {
    private static final int MAX_PARAMETERS = 65_535;

    private final Namespace namespace;
    private final List<PgType> parameterTypes;
    private final @Nullable List<@Nullable Object> parameterValues;
    private final @Nullable Clock preparedAt;
    private final Variables variables = new Variables();
    private final Typing typing = new Typing(this);
    private final Budget budget = new Budget(parts -> namespace().noteTreeSize(parts));
    private final Effects effects = new Effects();
    private final Collations collations = new Collations();
    private final Relations relations = new Relations(this);
    private final Map<Variable, List<Variable>> primaryKeys = new HashMap<>();
    private final List<Object> spelling = new ArrayList<>();

    private int draws;
    private BiConsumer<String, Scalar.Constant> literals = (_, _) -> {};

    BindContext(Namespace namespace, Parameters parameters) {
        this.namespace = namespace;
        this.parameterTypes = new ArrayList<>(parameters.types());
        this.parameterValues = parameters.values();
        this.preparedAt = parameters.preparedAt();
    }

    Namespace namespace() {
        return namespace;
    }

    Variables variables() {
        return variables;
    }

    Typing typing() {
        return typing;
    }

    Relations relations() {
        return relations;
    }

    Collations collations() {
        return collations;
    }

    @Override
    public Scalar.Call meaningOf(Scalar.Call written) {
        Scalar.Call call = relations.isInStoredText() ? FormerMistakes.corrected(written) : written;
        if (relations.isInNewDefinition() && !FormerMistakes.corrected(written).equals(written)) {
            throw new SqlState("2201B").error("invalid regular expression or flags in a call of " + written.name());
        }
        return clusterVersion().isAtLeast(Letters.SINCE)
                ? Letters.meaningOf(call, collations.ofOperands().ctype())
                : call;
    }

    @Override
    public boolean refusesAmbiguity() {
        return !relations.isInStoredText() && !(namespace instanceof LoneTable);
    }

    /** Whether this binds a generated column of release 0.4, whose values must not change. */
    boolean hasFormerMeanings() {
        return namespace instanceof LoneTable && clusterVersion().equals(ClusterVersion.FIRST);
    }

    @Override
    public Scalar.Constant beforeCast(Scalar.Constant value, SqlType type) {
        return hasFormerMeanings() || relations.isLenient() ? FormerMistakes.trimmed(value, type) : value;
    }

    Effects effects() {
        return effects;
    }

    Budget budget() {
        return budget;
    }

    /** Whether the statement is only being described, so that parameters have no values and nothing may run. */
    boolean describing() {
        return parameterValues == null;
    }

    /** Stands for a value that will be a constant when the statement is executed. */
    static Scalar unknownYet(SqlType type) {
        return new Scalar.Parameter(0, type);
    }

    Scalar parameter(int number) {
        if (number < 1 || number > (parameterValues == null ? MAX_PARAMETERS : parameterValues.size())) {
            throw new SqlState("42P02").error("there is no parameter $" + number);
        }
        while (parameterTypes.size() < number) {
            parameterTypes.add(PgType.UNKNOWN);
        }
        spelling.add(number);
        SqlType type = SqlType.of(parameterTypes.get(number - 1));
        return parameterValues == null
                ? new Scalar.Parameter(number, type)
                : Scalars.constant(parameterValues.get(number - 1), type);
    }

    /** What tells expressions apart in PostgreSQL and is not in their trees, in the order of binding: the numbers of parameters, operations that were folded, and the names of tables and results. */
    List<Object> spelling() {
        return spelling;
    }

    List<PgType> parameterTypes() {
        return parameterTypes.stream()
                .map(kind -> kind == PgType.UNKNOWN ? PgType.TEXT : kind)
                .toList();
    }

    @Override
    public void infer(int parameter, PgType kind) {
        if (parameterTypes.get(parameter - 1) == PgType.UNKNOWN) {
            parameterTypes.set(parameter - 1, kind);
        }
    }

    boolean lacksTypeOf(int parameter) {
        return describing()
                && (parameter > parameterTypes.size()
                        || (parameter > 0 && parameterTypes.get(parameter - 1) == PgType.UNKNOWN));
    }

    /** Fails if a value is an untyped parameter that another use has typed since, and that type would read its text otherwise. */
    void requireOneType(Scalar value, PgType kind) {
        if (value instanceof Scalar.Parameter(int number, SqlType type)
                && type.is(PgType.UNKNOWN)
                && !lacksTypeOf(number)) {
            List<PgType> both = List.of(parameterTypes.get(number - 1), kind);
            if (both.getFirst() != kind
                    && !both.stream().allMatch(each -> each == PgType.TEXT || each == PgType.VARCHAR)
                    && !both.stream().allMatch(each -> SqlType.of(each).isInteger())) {
                throw new SqlState("42P08")
                        .error(
                                "inconsistent types deduced for parameter $" + number,
                                "It is both " + both.getFirst().sqlName() + " and " + kind.sqlName() + ". Cast it.");
            }
        }
    }

    void watchLiterals(BiConsumer<String, Scalar.Constant> watcher) {
        literals = watcher;
    }

    @Override
    public void noteLiteral(String text, Scalar.Constant value) {
        literals.accept(text, value);
    }

    @Override
    public ClusterVersion clusterVersion() {
        return namespace.clusterVersion();
    }

    @Override
    public ZoneId timeZone() {
        return namespace.timeZone();
    }

    @Override
    public Clock literalClock() {
        return relations.storedClock().orElseGet(() -> preparedAt == null ? sessionClock() : preparedAt);
    }

    @Override
    public Instant now() {
        return namespace.now();
    }

    @Override
    public Instant statementStart() {
        return namespace.statementStart();
    }

    @Override
    public Scalar callRoutine(String name, Scalar argument) {
        return new RoutineBinder(this).scalar(Name.of(name), List.of(argument));
    }

    @Override
    public String relationLiteral(String text) {
        return relations().relationLiteral(text);
    }

    /** A result column shows a {@code regclass} and its like by name. */
    Scalar forClient(Scalar value) {
        return typing.resolved(typing.byName(value));
    }

    Relation.Scan scan(Table table, @Nullable BigDecimal samplePercent) {
        List<Variable> columns = table.columns().stream()
                .map(field -> variables.create(field.name(), field.type()))
                .toList();
        columns.forEach(column -> collations.passTo(column, Derived.of(column.type())));
        if (table instanceof Table.Stored stored) {
            List<Variable> key =
                    stored.schema().keyColumns().stream().map(columns::get).toList();
            columns.forEach(column -> primaryKeys.put(column, key));
            Streams.forEachPair(
                    columns.stream(),
                    stored.schema().columns().stream(),
                    (variable, column) -> collations.passTo(variable, Derived.of(column)));
        }
        return new Relation.Scan(table, columns, samplePercent);
    }

    int nextDraw() {
        return draws++;
    }

    /** The primary key of the table that a variable was scanned from, or nothing. */
    List<Variable> primaryKeyOf(Variable variable) {
        return primaryKeys.getOrDefault(variable, List.of());
    }
}
