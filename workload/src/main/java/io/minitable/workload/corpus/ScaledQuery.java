package io.minitable.workload.corpus;

import io.minitable.core.TableSchema;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Expression.Call;
import io.minitable.sql.syntax.Expression.ColumnName;
import io.minitable.sql.syntax.FromItem;
import io.minitable.sql.syntax.Query;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a panel so that PostgreSQL, given a sample's rows, computes the estimate. Counts and sums are scaled once, where
 * sampled rows are first aggregated: {@code SELECT sum(n) FROM (SELECT count(*) AS n FROM docs GROUP BY lang) AS each} gets
 * {@code scaled.count(*)}, and keeps its {@code sum}. It shares only the parser with the servers.
 */
final class ScaledQuery {
    /** The aggregates that the rewritten query calls. The setting {@code oracle.scale} is their factor. */
    static final String DEFINITIONS = """
            CREATE SCHEMA scaled;
            CREATE FUNCTION scaled.up(anyelement) RETURNS anyelement STABLE PARALLEL SAFE LANGUAGE sql
              AS $$ SELECT $1 * current_setting('oracle.scale')::numeric $$;
            CREATE AGGREGATE scaled.count(*) (sfunc = int8inc, stype = int8, initcond = 0, combinefunc = int8pl, %1$s);
            CREATE AGGREGATE scaled.count("any") (sfunc = int8inc_any, stype = int8, initcond = 0, combinefunc = int8pl, %1$s);
            CREATE AGGREGATE scaled.sum(int2) (sfunc = int2_sum, stype = int8, combinefunc = int8pl, %1$s);
            CREATE AGGREGATE scaled.sum(int4) (sfunc = int4_sum, stype = int8, combinefunc = int8pl, %1$s);
            CREATE AGGREGATE scaled.sum(int8) (sfunc = int8_sum, stype = numeric, combinefunc = numeric_add, %1$s);
            CREATE AGGREGATE scaled.sum(numeric) (sfunc = numeric_add, stype = numeric, combinefunc = numeric_add, %1$s);
            CREATE AGGREGATE scaled.sum(float8) (sfunc = float8pl, stype = float8, combinefunc = float8pl, %1$s);
            CREATE AGGREGATE scaled.sum(interval) (sfunc = interval_pl, stype = interval, combinefunc = interval_pl, %1$s)
            """.formatted("finalfunc = scaled.up, parallel = safe");

    private static final Set<FunctionKind> AGGREGATES = Set.of(FunctionKind.AGGREGATE, FunctionKind.ORDERED_SET);
    private static final Pattern TOTAL = Pattern.compile("(?i)\\b(count|sum)(?=\\s*\\()");
    private static final Pattern SCALED_CALL = Pattern.compile("(?i)\\bscaled\\.(?=(count|sum)\\s*\\()");
    private static final Pattern CLAUSE_OF_CALL = Pattern.compile("(?i)\\s*(filter|over)\\s*\\(");
    private static final Pattern PARENTHESIS_OR_QUOTED = Pattern.compile("[()]|'[^']*'|\"[^\"]*\"");

    private final Set<String> keyColumns;
    private final Set<String> scaled = new HashSet<>();
    private boolean extrapolates;

    private ScaledQuery(Set<String> keyColumns) {
        this.keyColumns = keyColumns;
    }

    /**
     * Empty if the panel counts the distinct values of sampled rows, for which no factor is right.
     *
     * @param keyOfSampled for each sampled table, the names of its key's columns
     */
    static Optional<String> of(String sql, Map<String, List<String>> keyOfSampled) {
        Set<String> wholeKeys = new HashSet<>();
        keyOfSampled.values().stream().filter(key -> key.size() == 1).forEach(wholeKeys::addAll);
        ScaledQuery query = new ScaledQuery(wholeKeys);
        // The tree has no positions, so each total takes its own into its name.
        query.visit(
                Parser.parseQuery(TOTAL.matcher(sql).replaceAll(total -> markedName(total.group(), total.start()))),
                keyOfSampled.keySet());
        return query.extrapolates
                ? Optional.empty()
                : Optional.of(TOTAL.matcher(sql)
                        .replaceAll(total -> Matcher.quoteReplacement(
                                query.scaled.contains(markedName(total.group(), total.start()))
                                        ? "scaled." + total.group()
                                        : total.group())));
    }

    static List<String> keyOf(TableSchema schema) {
        return schema.keyColumns().stream()
                .map(column -> schema.columns().get(column).name())
                .toList();
    }

    static String factor(Evidence.Answer answer) {
        return BigDecimal.valueOf(answer.scale()).stripTrailingZeros().toPlainString();
    }

    /** For a database without the {@link #DEFINITIONS}: {@code scaled.sum(x) OVER ()} becomes {@code (100 * sum(x) OVER ())}. */
    static String multipliedInPlace(String query, String factor) {
        StringBuilder text = new StringBuilder(query);
        for (MatchResult call : SCALED_CALL.matcher(query).results().toList().reversed()) {
            int end = afterParentheses(text, call.end());
            while (CLAUSE_OF_CALL.matcher(text).region(end, text.length()).lookingAt()) {
                end = afterParentheses(text, end);
            }
            text.insert(end, ')').replace(call.start(), call.end(), "(" + factor + " * ");
        }
        return text.toString();
    }

    private static int afterParentheses(CharSequence text, int from) {
        Matcher token = PARENTHESIS_OR_QUOTED.matcher(text).region(from, text.length());
        int depth = 0;
        while (token.find()) {
            if (token.group().equals("(")) {
                depth++;
            } else if (token.group().equals(")") && --depth == 0) {
                return token.end();
            }
        }
        throw new IllegalArgumentException("unbalanced parentheses in " + text);
    }

    private static String markedName(String name, int position) {
        return name.toLowerCase(Locale.ROOT) + "__" + position;
    }

    private static boolean isTotal(Call call) {
        return call.name().name().matches("(count|sum)__\\d+");
    }

    /** Notes the totals to scale, and says whether the query's rows are still sampled ones. */
    private boolean visit(Query query, Set<String> outerSampled) {
        Set<String> sampled = new HashSet<>(outerSampled);
        for (Query.CommonTable common : query.with()) {
            if (visit(common.query(), sampled)) {
                sampled.add(common.name());
            } else {
                sampled.remove(common.name());
            }
        }
        boolean givesSampled = switch (query.body()) {
            case Query.Select select -> visit(select, query, sampled);
            case Query.SetOperation set -> {
                boolean left = visit(set.left(), sampled);
                boolean right = visit(set.right(), sampled);
                yield (left || right) && set.all();
            }
            case Query.Nested nested -> visit(nested.query(), sampled);
            case Query.Values _ -> false;
        };
        return givesSampled && query.limit() == null;
    }

    private boolean visit(Query.Select select, Query query, Set<String> sampled) {
        boolean readsSampled = false;
        for (FromItem item : select.from()) {
            readsSampled |= visit(item, sampled);
        }
        List<Call> calls = new ArrayList<>();
        gatherCalls(List.of(select.items(), query.order(), select.windows().values()), calls, sampled);
        gatherCalls(select.where(), calls, sampled);
        gatherCalls(select.having(), calls, sampled);
        boolean aggregated = !select.groupBy().isEmpty()
                || calls.stream()
                        .anyMatch(call -> call.over() == null
                                && (isTotal(call)
                                        || Builtins.kindOf(call.name().name())
                                                .filter(AGGREGATES::contains)
                                                .isPresent()));
        for (Call call : calls) {
            if (readsSampled && isTotal(call) && (call.over() == null || !aggregated)) {
                scaled.add(call.name().name());
                extrapolates |= call.distinct() && !isOfKey(call);
            }
        }
        return readsSampled && !aggregated && !select.distinct();
    }

    private boolean isOfKey(Call call) {
        return call.arguments().getFirst() instanceof ColumnName column
                && keyColumns.contains(column.parts().getLast());
    }

    private boolean visit(FromItem item, Set<String> sampled) {
        return switch (item) {
            case FromItem.TableName table -> sampled.contains(table.name().name());
            case FromItem.Derived derived -> visit(derived.query(), sampled);
            case FromItem.Aliased aliased -> visit(aliased.item(), sampled);
            case FromItem.FunctionRows _ -> false;
            case FromItem.Join join -> {
                gatherCalls(join.on(), new ArrayList<>(), sampled);
                boolean left = visit(join.left(), sampled);
                yield visit(join.right(), sampled) || left;
            }
        };
    }

    /** The calls in any part of the tree. A subquery is visited by itself. */
    private void gatherCalls(@Nullable Object part, List<Call> calls, Set<String> sampled) {
        if (part instanceof Call call) {
            calls.add(call);
        }
        switch (part) {
            case Query subquery -> visit(subquery, sampled);
            case Collection<?> parts -> parts.forEach(each -> gatherCalls(each, calls, sampled));
            case Record node -> {
                for (RecordComponent component : node.getClass().getRecordComponents()) {
                    gatherCalls(valueOf(component, node), calls, sampled);
                }
            }
            case null, default -> {}
        }
    }

    private static @Nullable Object valueOf(RecordComponent component, Record node) {
        try {
            return component.getAccessor().invoke(node);
        } catch (ReflectiveOperationException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
