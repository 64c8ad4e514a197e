package io.minitable.sql.fragment;

import com.google.protobuf.ByteString;
import io.minitable.protocol.TypedExpression;
import io.minitable.protocol.TypedTerm;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Cast;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.types.value.BinaryValues;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;

/** Converts expressions to and from their messages. */
public final class Expressions {
    private Expressions() {}

    static List<TypedExpression> encode(List<? extends Scalar> scalars) {
        return scalars.stream().map(Expressions::encode).toList();
    }

    public static TypedExpression encode(Scalar scalar) {
        var expression = TypedExpression.newBuilder();
        append(scalar, expression);
        return expression.build();
    }

    private static void append(Scalar scalar, TypedExpression.Builder expression) {
        scalar.children().forEach(child -> append(child, expression));
        SqlType type = scalar.type();
        var term = TypedTerm.newBuilder()
                .setTypeOid(type.kind().oid())
                .setPrecision(type.precision())
                .setScale(type.scale());
        expression.addTerms(
                switch (scalar) {
                    case Variable column -> term.setColumn(column.id());
                    case Constant(Object value, var _)
                    when value != null ->
                        term.setConstant(ByteString.copyFrom(BinaryValues.encode(type.kind(), value)));
                    case Constant _ -> term;
                    case Call call ->
                        term.setFunction(call.name())
                                .setArgumentCount(call.arguments().size());
                    case Cast _ -> term.setCast(true);
                    default -> throw new IllegalStateException("a fragment cannot hold " + scalar);
                });
    }

    static List<Scalar> decode(List<TypedExpression> expressions) {
        return expressions.stream().map(Expressions::decode).toList();
    }

    public static Scalar decode(TypedExpression expression) {
        List<Scalar> stack = new ArrayList<>();
        for (TypedTerm term : expression.getTermsList()) {
            PgType kind = PgType.ofOid(term.getTypeOid()).orElseThrow();
            var type = new SqlType(kind, term.getPrecision(), term.getScale());
            Scalar scalar = switch (term.getKindCase()) {
                case COLUMN -> Columns.of(term.getColumn(), type);
                case CONSTANT ->
                    new Constant(BinaryValues.decode(kind, term.getConstant().toByteArray()), type);
                case KIND_NOT_SET -> new Constant(null, type);
                case CAST -> new Cast(stack.removeLast(), type);
                case FUNCTION -> {
                    List<Scalar> arguments = stack.subList(stack.size() - term.getArgumentCount(), stack.size());
                    var call = new Call(term.getFunction(), List.copyOf(arguments), type);
                    arguments.clear();
                    yield call;
                }
            };
            stack.add(scalar);
        }
        return stack.getLast();
    }
}
