package io.minitable.sql.bind;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.bind.Output.Named;
import io.minitable.sql.function.ArrayFunctions;
import io.minitable.sql.function.Builtin;
import io.minitable.sql.function.Builtins;
import io.minitable.sql.function.FunctionKind;
import io.minitable.sql.function.Overload;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.function.Typing;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Errors;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.syntax.Statement.FunctionParameter;
import io.minitable.sql.syntax.TypeNames;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.Coercions;
import io.minitable.types.SqlType;
import io.minitable.types.time.Regions;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Binds {@code CREATE FUNCTION}, and the calls of such functions. */
public final class FunctionBinder {
    private static final int MAX_PARAMETERS = 100;

    private FunctionBinder() {}

    /** What the catalog calls a function, such as {@code site(text)}. */
    public static String nameOf(String function, List<FunctionParameter> parameters) {
        return parameters.stream()
                .map(each -> TypeNames.resolve(each.type()).toString())
                .collect(joining(", ", function + "(", ")"));
    }

    /** Checks a function's expression, and notes the functions that it calls. */
    public static ViewDescriptor bind(Statement.CreateFunction create, Namespace namespace) {
        String name = create.function().name();
        if (create.parameters().size() > MAX_PARAMETERS) {
            throw new SqlState("54023").error("functions cannot have more than " + MAX_PARAMETERS + " arguments");
        }
        var context = new BindContext(namespace, Parameters.toDescribe(List.of()));
        ViewDescriptor.Builder definition = ViewDescriptor.newBuilder()
                .setName(nameOf(name, create.parameters()))
                .setSql(create.sql())
                .setVersion(context.clusterVersion().number())
                .setCreatedMicros(Micros.of(namespace.now()));
        // As in PostgreSQL, only the literals of a quoted body are read by each caller.
        if (!create.quoted()) {
            definition.setTimeZone(Regions.nameOf(namespace.timeZone()));
        }
        ViewDescriptor.Function.Builder function = definition
                .getFunctionBuilder()
                .setName(name)
                .setStrict(create.strict())
                .setResultTypeOid(TypeNames.resolve(create.result()).kind().oid());
        List<Scalar> arguments = new ArrayList<>();
        for (FunctionParameter parameter : create.parameters()) {
            PgType kind = TypeNames.resolve(parameter.type()).kind();
            function.addParametersBuilder().setName(parameter.name()).setTypeOid(kind.oid());
            arguments.add(context.variables().create(parameter.name(), SqlType.of(kind)));
        }
        if (isHiddenByBuiltin(name, arguments)
                || namespace.routines(new Name("pg_catalog", name)).stream()
                        .anyMatch(routine -> routine.parameters().size() == arguments.size())) {
            throw Errors.unsupported(
                    "a function whose calls a built-in one would take", "Give it another name than \"" + name + "\".");
        }
        context.relations().startRecording();
        if (Scalars.contains(
                expand(context, definition.build(), arguments),
                part -> part instanceof Scalar.Subquery
                        || part instanceof Scalar.Aggregate
                        || part instanceof Scalar.Window
                        || ArrayFunctions.returnsSet(part))) {
            throw Errors.unsupported("a subquery, an aggregate or a set in a function", "Make a view.");
        }
        return definition.addAllSources(context.relations().recorded()).build();
    }

    private static boolean isHiddenByBuiltin(String name, List<Scalar> arguments) {
        return Builtins.kindOf(name)
                .filter(kind -> kind != FunctionKind.SCALAR
                        || Overload.choose(
                                        Builtins.all().stream()
                                                .filter(each -> each.isNamed(name))
                                                .toList(),
                                        Builtin::overload,
                                        Typing.kinds(arguments),
                                        false)
                                .isPresent())
                .isPresent();
    }

    static Scalar call(BindContext context, Routine.Defined routine, List<Scalar> given) {
        context.relations().noteCall(routine.definition());
        List<Scalar> arguments = Streams.zip(
                        given.stream(),
                        routine.parameters().stream(),
                        (argument, type) -> context.typing().convert(argument, type.kind()))
                .toList();
        boolean isQuoted = routine.definition().getTimeZone().isEmpty();
        Scalar value = Scalars.usingAll(
                arguments,
                once -> context.relations()
                        .within(
                                routine.definition(),
                                () -> context.collations()
                                        .inFunction(
                                                isQuoted,
                                                () -> context.relations()
                                                        .bindStored(
                                                                routine.definition()
                                                                        .getSql(),
                                                                sql -> expand(
                                                                        context,
                                                                        routine.definition().toBuilder()
                                                                                .setSql(sql)
                                                                                .build(),
                                                                        once)))));
        // Functions that each use a parameter twice double the expression at every level.
        context.budget().spend(Trees.size(value));
        return value;
    }

    private static Scalar expand(BindContext context, ViewDescriptor definition, List<Scalar> arguments) {
        ViewDescriptor.Function function = definition.getFunction();
        List<Named> parameters = Streams.zip(
                        function.getParametersList().stream(),
                        arguments.stream(),
                        (parameter, value) -> new Named(parameter.getName(), value))
                .toList();
        Scalar value = new ExpressionBinder(
                        context, Scope.ofRoutine(arguments).enter(Map.of(function.getName(), parameters), parameters))
                .bind(Parser.parseExpression(definition.getSql()));
        PgType result = PgType.ofOid(function.getResultTypeOid()).orElseThrow();
        if (!Coercions.allows(Coercions.Context.ASSIGNMENT, value.type().kind(), result)) {
            throw new SqlState("42P13")
                    .error("return type mismatch in function declared to return " + result.sqlName());
        }
        Scalar converted = context.typing().convert(value, result);
        for (Scalar argument : function.getStrict() ? arguments : List.<Scalar>of()) {
            converted = Scalars.unlessNull(argument, converted);
        }
        return converted;
    }
}
