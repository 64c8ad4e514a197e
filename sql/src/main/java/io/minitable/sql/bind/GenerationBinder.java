package io.minitable.sql.bind;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Column;
import io.minitable.core.Generation;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.TimeZones;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Binds the expression of a generated column. */
public final class GenerationBinder {
    /** An expression that is bound alike in UTC in 1970, and here and then, does not depend on a session. */
    private static final String OTHER_ZONE = "America/St_Johns";

    private static final Instant OTHER_TIME = Instant.parse("2000-07-02T12:34:56.789Z");

    private GenerationBinder() {}

    /** The value of the generated column at a position, in its type. A variable's id is its column's place in the key. */
    public static Scalar bind(TableSchema schema, int position) {
        return bind(schema, schema.columns().get(position), ZoneOffset.UTC, Instant.EPOCH);
    }

    /** Fails unless a new column's value depends on the key and on nothing else. */
    public static void requireOfKeyAlone(TableSchema schema, int position, ClusterVersion version) {
        Column column = schema.columns().get(position);
        var context = new BindContext(new LoneTable(schema, ZoneOffset.UTC, Instant.EPOCH, version), Parameters.NONE);
        Relation.Scan row = context.scan(new Table.Stored("", 0, schema), null);
        Scalar value = bind(context, Output.of(row).columns(), column);
        if (Scalars.contains(value, Scalar.Subquery.class::isInstance)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("cannot use subquery in column generation expression");
        }
        for (Scalar.Variable used : Trees.variables(value)) {
            int read = row.columns().indexOf(used);
            if (schema.generatedColumns().contains(read)) {
                throw invalid(
                        "cannot use generated column \"" + used.name() + "\" in column generation expression",
                        "Repeat its expression.");
            } else if (!schema.keyColumns().contains(read)) {
                throw Errors.unsupported(
                        "a generated column that reads \"" + used.name() + "\", which is not in the primary key,",
                        "Compute it in a view, or write it with each row.");
            }
        }
        if (Scalars.isVolatile(value)
                || !bind(schema, position).equals(bind(schema, column, TimeZones.parse(OTHER_ZONE), OTHER_TIME))) {
            throw invalid(
                    "generation expression is not immutable",
                    "It must not depend on chance, the time, or the session's time zone. Name a zone with AT TIME ZONE.");
        }
    }

    private static Scalar bind(TableSchema schema, Column column, ZoneId zone, Instant now) {
        Generation generation = requireNonNull(column.generation());
        var table = new LoneTable(schema, zone, now, generation.version());
        List<String> names = generation.keyNames();
        List<Named> key = IntStream.range(0, names.size())
                .mapToObj(i -> new Named(
                        names.get(i),
                        new Scalar.Variable(
                                i,
                                names.get(i),
                                SqlType.of(table.schema().keyTypes().get(i)))))
                .toList();
        var context = new BindContext(table, Parameters.NONE);
        Streams.forEachPair(
                key.stream(),
                schema.keyColumns().stream().map(schema.columns()::get),
                (part, stored) ->
                        context.collations().passTo((Scalar.Variable) part.value(), Collations.Derived.of(stored)));
        return bind(context, key, column);
    }

    private static Scalar bind(BindContext context, List<Named> visible, Column column) {
        Scalar value = new ExpressionBinder(context, Scope.EMPTY.enter(Map.of(), visible))
                .plain(
                        "column generation expressions",
                        Parser.parseExpression(sqlOf(requireNonNull(column.generation()))));
        return WriteBinder.assigned(context, column, value);
    }

    /** Release 0.4 took {@code N'a '} for plain text. */
    private static String sqlOf(Generation generation) {
        return generation.hasFormerMeanings() ? Parser.withoutNationalPrefixes(generation.sql()) : generation.sql();
    }

    private static MinitableException invalid(String message, String hint) {
        return new SqlState("42P17").error(message, hint);
    }
}
