package io.minitable.sql.function;

import io.minitable.sql.syntax.Errors;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.types.value.Network;
import io.minitable.types.value.PgType;
import java.util.List;

/** The functions, operators and casts of {@code inet} and {@code cidr}. */
final class NetworkFunctions {
    private NetworkFunctions() {}

    static void register(Registry registry) {
        for (String signature : List.of(
                "inet of(text) inet",
                "cidr of(text) cidr",
                "host,text of,shown inet(inet) text",
                "family,masklen(inet) int4",
                "network(inet) cidr",
                "broadcast,netmask(inet) inet",
                "set_masklen(inet, int4) inet",
                "<<,<<=,>>,>>=,&&,inet_same_family(inet, inet) bool")) {
            registry.define(signature, InWorker.NETWORK::call);
        }
        registry.expand(
                "set_masklen(cidr, int4) cidr",
                (typing, arguments) -> typing.call(
                        "network",
                        typing.call(
                                "set_masklen",
                                typing.convert(arguments.getFirst(), PgType.INET),
                                arguments.getLast())));
    }

    /** Whether a cast has to decode or encode a network. A literal is read as any other is, and a {@code cidr} is an {@code inet} as it is. */
    static boolean converts(Scalar value, SqlType type) {
        PgType from = scalarKind(value.type());
        PgType to = scalarKind(type);
        return (from.isNetwork() || to.isNetwork())
                && from != PgType.UNKNOWN
                && !(from == PgType.CIDR && to == PgType.INET);
    }

    private static PgType scalarKind(SqlType type) {
        return type.kind().isArray() ? type.kind().element() : type.kind();
    }

    static Scalar convert(Typing typing, Scalar value, SqlType type) {
        if (value.type().kind().isArray() || type.kind().isArray()) {
            throw Errors.unsupported("a cast of a computed " + value.type() + " to " + type);
        }
        return value.type().kind().isNetwork()
                ? typing.convert(typing.call(type.is(PgType.CIDR) ? "network" : "text of", value), type)
                : typing.call(type.kind().catalogName() + " of", value);
    }

    static Object apply(List<String> given) {
        String name = given.getFirst();
        if (name.matches("(inet|cidr) of")) {
            return Network.parse(name.startsWith("inet") ? PgType.INET : PgType.CIDR, given.get(1))
                    .encoded();
        }
        Network one = Network.decode(given.get(1));
        return switch (name) {
            case "host" -> one.host();
            case "text of" -> one;
            case "shown inet" -> one.format(PgType.INET);
            case "family" -> one.family();
            case "masklen" -> one.maskLength();
            case "network" -> one.network().encoded();
            case "broadcast" -> one.broadcast().encoded();
            case "netmask" -> one.netmask().encoded();
            case "set_masklen" ->
                one.withMaskLength(Integer.parseInt(given.getLast())).encoded();
            default -> holds(name, one, Network.decode(given.getLast()));
        };
    }

    private static boolean holds(String operator, Network one, Network other) {
        return switch (operator) {
            case ">>=" -> one.contains(other);
            case "<<=" -> other.contains(one);
            case ">>" -> one.contains(other) && !other.contains(one);
            case "<<" -> other.contains(one) && !one.contains(other);
            case "&&" -> one.contains(other) || other.contains(one);
            default -> one.family() == other.family();
        };
    }
}
