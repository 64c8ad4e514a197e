package io.minitable.gateway.statement;

import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A query without parameters that was bound when it was prepared. Drivers prepare each query just before they run it, and binding it
 * again would be a tenth of a light panel's cost.
 *
 * <p>The tree holds for as long as the session gives the same answers to all that the binder asked of it. Those questions are put again,
 * which also repeats every check that goes with a name.
 */
public final class EarlyBinding {
    /** A larger tree would have to be counted as kept memory. */
    private static final int MAX_PARTS = 2_000;

    private final Query query;
    private final BoundQuery bound;
    private final List<Predicate<Namespace>> premises;

    private EarlyBinding(Query query, BoundQuery bound, List<Predicate<Namespace>> premises) {
        this.query = query;
        this.bound = bound;
        this.premises = premises;
    }

    /** Empty if the query fails, is large, calls a routine, which may have effects, or reads a table that belongs to its statement. */
    public static Optional<EarlyBinding> of(Query query, Namespace names, Clock clock) {
        var asked = new Recorder(names, new ArrayList<>());
        try {
            return Optional.of(new EarlyBinding(
                    query,
                    Binder.bindQuery(query, asked, new Parameters(List.of(), List.of(), clock)),
                    asked.premises));
        } catch (MinitableException | Unfit _) {
            return Optional.empty();
        }
    }

    public BoundQuery bound() {
        return bound;
    }

    /** Whether this very statement would be bound in the same way now. */
    @SuppressWarnings("ReferenceEquality") // An equal statement may have been prepared at another time.
    public boolean holdsFor(Statement statement, Namespace names) {
        return statement == query && premises.stream().allMatch(premise -> premise.test(names));
    }

    @SuppressWarnings("serial")
    private static final class Unfit extends RuntimeException {
        Unfit() {
            super(null, null, false, false);
        }
    }

    private record Recorder(Namespace names, List<Predicate<Namespace>> premises) implements Namespace {
        private <T> T ask(Function<Namespace, T> question) {
            T answer = question.apply(names);
            premises.add(later -> answer.equals(question.apply(later)));
            return answer;
        }

        private static void requireFit(boolean isFit) {
            if (!isFit) {
                throw new Unfit();
            }
        }

        @Override
        public Optional<Table> table(Name name) {
            Optional<Table> table = ask(session -> session.table(name));
            requireFit(table.filter(Table.Virtual.class::isInstance).isEmpty());
            return table;
        }

        @Override
        public Optional<ViewDescriptor> view(Name name) {
            return ask(session -> session.view(name));
        }

        @Override
        public List<Routine> routines(Name name) {
            requireFit(ask(session -> session.routines(name)).isEmpty());
            return List.of();
        }

        @Override
        public ClusterVersion clusterVersion() {
            return names.clusterVersion();
        }

        @Override
        public ZoneId timeZone() {
            return ask(Namespace::timeZone);
        }

        @Override
        public Instant now() {
            return ask(Namespace::now);
        }

        @Override
        public Instant statementStart() {
            return ask(Namespace::statementStart);
        }

        @Override
        public void noteTreeSize(int parts) {
            requireFit(parts <= MAX_PARTS);
        }
    }
}
