package io.minitable.sql.bind;

import io.minitable.core.SqlState;
import io.minitable.sql.function.Typing;
import io.minitable.sql.rewrite.CommonUse;
import io.minitable.sql.rewrite.SettleCommonTables;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Query.CommonTable;
import io.minitable.sql.syntax.Query.SetOperation;
import io.minitable.sql.syntax.Query.SetOperator;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.List;

/** Binds one entry of {@code WITH} anew wherever it is used, and marks the uses that could disagree. */
final class CommonTableBinder implements CommonTableUse {
    private final BindContext context;
    private final CommonTable definition;
    private final Scope scope;
    private final int number;

    private int recursiveUses;
    private boolean isBeingBound;

    CommonTableBinder(BindContext context, CommonTable definition, Scope scope) {
        this.context = context;
        this.definition = definition;
        this.scope = scope;
        this.number = context.variables().create("", SqlType.UNKNOWN).id();
    }

    @Override
    public Output use() {
        if (isBeingBound) {
            throw Errors.unsupported("mutual recursion between WITH items");
        }
        isBeingBound = true;
        try {
            return bind();
        } finally {
            isBeingBound = false;
        }
    }

    private Output bind() {
        Output output = definition.recursive()
                        && definition.query().body() instanceof SetOperation union
                        && union.operator() == SetOperator.UNION
                ? recursive(union)
                : plain();
        Relation rows = output.relation();
        return SettleCommonTables.mayDiffer(rows)
                ? new Output(new CommonUse(number, rows.columns().size(), List.of(), rows).marked(), output.columns())
                : output;
    }

    private Output plain() {
        return Output.of(
                        new QueryBinder(context).bind(definition.query(), scope).project(context))
                .renamed(definition.name(), definition.columns());
    }

    private Output recursive(SetOperation union) {
        QueryBinder queries = new QueryBinder(context);
        Output seed = queries.bind(union.left(), scope)
                .renamed(definition.name(), definition.columns())
                .mapValues(this::widened);
        String name =
                "recursion" + context.variables().create("", SqlType.UNKNOWN).id();
        recursiveUses = 0;
        Output step = queries.bind(union.right(), scope.with(definition.name(), () -> {
            recursiveUses++;
            return Output.of(new Relation.Raw(name, variablesLike(seed)));
        }));
        if (recursiveUses == 0) {
            return plain();
        } else if (recursiveUses > 1 || !definition.query().equals(Query.of(union))) {
            throw Errors.unsupported(
                    "a recursive query with two references to itself, or with its own WITH, ORDER BY or LIMIT");
        }
        List<SqlType> types = seed.values().stream().map(Scalar::type).toList();
        List<SqlType> needed = queries.commonTypes("UNION", seed, step);
        if (!types.equals(needed)) {
            boolean onlyInScale = Typing.kinds(seed.values())
                    .equals(needed.stream().map(SqlType::kind).toList());
            throw (onlyInScale ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.DATATYPE_MISMATCH)
                    .error(
                            "the recursive part of \"" + definition.name()
                                    + "\" needs wider types than its first part has",
                            "Cast the first part; give a numeric a precision and scale in both parts.");
        }
        return Output.of(new Relation.Recursion(
                name,
                union.all(),
                seed.project(context),
                step.convert(context, types).project(context),
                variablesLike(seed)));
    }

    private Scalar widened(Scalar value) {
        return value.type().isFixedNumeric()
                ? context.typing()
                        .convert(
                                value,
                                SqlType.numeric(SqlType.MAX_DIGITS, value.type().scale()))
                : context.typing().resolved(value);
    }

    private List<Variable> variablesLike(Output output) {
        List<Variable> variables = output.columns().stream()
                .map(column ->
                        context.variables().create(column.name(), column.value().type()))
                .toList();
        output.passCollationsTo(variables, context);
        return variables;
    }
}
