package io.minitable.sql.bind;

import io.minitable.sql.bind.Routine.Computed;
import io.minitable.sql.bind.Routine.ComputedRows;
import io.minitable.sql.bind.Routine.Inlined;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.Overload;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds calls of the routines that the {@link Namespace} defines. */
final class RoutineBinder {
    private final BindContext context;

    RoutineBinder(BindContext context) {
        this.context = context;
    }

    Scalar scalar(Name name, List<Scalar> given) {
        Routine routine = choose(name, given);
        List<Scalar> arguments = routine instanceof Routine.Defined ? given : coerce(routine, given);
        var forEachRow = new Name(name.schema(), name.name() + Routine.FOR_EACH_ROW);
        return switch (routine) {
            case Computed _
            when arguments.stream().anyMatch(argument -> Scalars.contains(argument, Scalar.Variable.class::isInstance))
                    && !context.relations().routines(forEachRow).isEmpty() -> scalar(forEachRow, given);
            case Computed computed ->
                context.describing()
                        ? BindContext.unknownYet(computed.result())
                        : Scalars.constant(computed.body().apply(constants(name, arguments)), computed.result());
            case Inlined inlined ->
                context.typing()
                        .convert(
                                context.collations()
                                        .apart(() -> new ExpressionBinder(context, Scope.ofRoutine(arguments))
                                                .bind(Parser.parseExpression(inlined.expression()))),
                                inlined.result());
            case Routine.Defined defined -> FunctionBinder.call(context, defined, given);
            case ComputedRows _ ->
                throw Errors.unsupported(name + " outside FROM", "Write SELECT * FROM " + name + "(…).");
        };
    }

    boolean returnsRows(Name name) {
        return context.relations().routines(name).stream().anyMatch(ComputedRows.class::isInstance);
    }

    Relation rows(Name name, List<Scalar> given) {
        ComputedRows routine = (ComputedRows) choose(name, given);
        List<Scalar> arguments = coerce(routine, given);
        List<@Nullable Object> values = context.describing() ? List.of() : constants(name, arguments);
        return context.scan(
                new Table.Virtual(
                        name.toString(), routine.columns(), () -> routine.body().apply(values)),
                null);
    }

    private Routine choose(Name name, List<Scalar> arguments) {
        List<PgType> kinds = Typing.kinds(arguments);
        return Overload.choose(
                        context.relations().routines(name), routine -> Overload.of(routine.parameters()), kinds, false)
                .orElseThrow(() -> Builtins.undefined(name.toString(), kinds));
    }

    private List<Scalar> coerce(Routine routine, List<Scalar> arguments) {
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> context.typing()
                        .convert(arguments.get(index), routine.parameters().get(index)))
                .toList();
    }

    private static List<@Nullable Object> constants(Name name, List<Scalar> arguments) {
        List<@Nullable Object> values = new ArrayList<>();
        for (Scalar argument : arguments) {
            if (!(argument instanceof Constant constant)) {
                throw Errors.unsupported(name + " with an argument that is not a constant");
            }
            values.add(constant.value());
        }
        return values;
    }
}
