package io.minitable.tablet.sweep;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.minitable.core.Expiry;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.ExpiryMark;
import io.minitable.protocol.ExpiryRule;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.rpc.cluster.MeasuredDate;
import io.minitable.sql.generated.GeneratedColumns;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;
import io.minitable.tablet.state.LoggedExpiry;
import io.minitable.tablet.state.WriteResult;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sweeps the tablets that are led here for expired rows, one after another. A tablet logs a mark after each whole sweep, so its
 * schedule outlasts leaders, restarts and splits. A sweep that fails leaves no mark, and is begun again in the next round.
 */
public final class Expirer {
    private static final Logger LOG = LoggerFactory.getLogger(Expirer.class);
    private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(250);

    private final Environment environment;
    private final Cluster cluster;
    private final Replicas replicas;
    private final Sweeper sweeper;
    private final Counter expiredRows;
    private volatile long lagMicros;
    private long checkedNanos;
    private boolean isInRound;
    private long clientId;
    private long sequence;

    /** One sweep of one tablet, which was due after that mark. */
    private record Pass(Replica replica, ExpiryMark last, Page.Picker picker) {
        /** Fails once the rule has changed, even if it has since been changed back. */
        ExpiryRule standingRule() {
            if (!replica.tablet().record().getExpiryMark().equals(last)) {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error("the table's ttl has changed");
            }
            return last.getRule();
        }
    }

    public Expirer(Environment environment, Cluster cluster, Replicas replicas, Sweeper sweeper) {
        this.environment = environment;
        this.cluster = cluster;
        this.replicas = replicas;
        this.sweeper = sweeper;
        this.checkedNanos = environment.loop().nanoTime();
        this.expiredRows = Counter.builder("minitable.tablet.expired.rows")
                .description("Rows that this node deleted as a leader, because their ttl had passed")
                .register(environment.meters());
        Gauge.builder("minitable.tablet.expiry.lag.seconds", () -> (double) lagMicros / Micros.PER_SECOND)
                .description("How far the slowest tablet that is led here is behind its ttl_every, by this node's date")
                .register(environment.meters());
    }

    /** Call it at each tick. */
    public void check() {
        if (environment.loop().nanoTime() - checkedNanos < BETWEEN_ROUNDS.toNanos()) {
            return;
        }
        checkedNanos = environment.loop().nanoTime();
        List<Replica> ruled = cluster.catalog().tables().stream()
                        .anyMatch(table -> table.schema().expiry().isPresent())
                ? replicas.leading().stream()
                        .filter(replica -> tableOf(replica).isPresent())
                        .toList()
                : List.of();
        lagMicros = ruled.stream().mapToLong(this::lagMicros).reduce(0, Math::max);
        if (!isInRound && !ruled.isEmpty()) {
            isInRound = true;
            visit(ruled.iterator());
        }
    }

    /** Its table, if that has a rule. One that is being restored must get no deletes yet. */
    private Optional<Catalog.Table> tableOf(Replica replica) {
        return cluster.catalog()
                .table(replica.tableId())
                .filter(table -> table.schema().expiry().isPresent()
                        && table.descriptor().getRestoringAs().isEmpty())
                .filter(_ -> replica.leading() && !replica.isSealed() && !replica.isFrozen());
    }

    private static ExpiryRule ruleOf(Catalog.Table table) {
        return table.descriptor().getSchema().getExpiry();
    }

    private long lagMicros(Replica replica) {
        TabletRecord record = replica.tablet().record();
        return tableOf(replica)
                .filter(_ -> record.hasExpiryMark())
                .map(table -> environment.wallClockMicros()
                        - record.getExpiryMark().getJudgedMicros()
                        - ruleOf(table).getEveryMicros())
                .orElse(0L);
    }

    private void visit(Iterator<Replica> rest) {
        while (rest.hasNext()) {
            Replica replica = rest.next();
            CompletableFuture<Void> work =
                    tableOf(replica).map(table -> sweepIfDue(replica, table)).orElseGet(Futures::done);
            if (!work.isDone()) {
                var _ = work.whenCompleteAsync(
                        (_, failure) -> {
                            if (failure != null) {
                                LOG.debug(
                                        "The sweep of tablet {} for expired rows will be repeated",
                                        replica.id(),
                                        failure);
                            }
                            visit(rest);
                        },
                        environment.loop());
                return;
            }
        }
        isInRound = false;
    }

    private CompletableFuture<Void> sweepIfDue(Replica replica, Catalog.Table table) {
        TabletRecord record = replica.tablet().record();
        ClusterClock.Bounds clock = cluster.clock().bounds();
        ExpiryRule rule = ruleOf(table);
        long believedMicros = cluster.believedMicros(clock.lowerMicros(), MeasuredDate.lifeMicros(rule));
        var time = new ExpiryTime(clock, believedMicros, environment.wallClockMicros());
        if (believedMicros == 0 || !LoggedExpiry.allows(record, rule)) {
            return Futures.done();
        }
        if (!record.getExpiryMark().getRule().equals(rule)) {
            return log(replica, rule, time.first());
        }
        ExpiryMark last = record.getExpiryMark();
        if (!time.follows(last)) {
            return log(replica, rule, time.carriedOver(last));
        }
        ExpiryMark next = time.next(last);
        if (next.getTrustedMicros() - last.getTrustedMicros() < rule.getEveryMicros()) {
            return Futures.done();
        }
        var pass = new Pass(replica, last, expiredAt(table.schema(), next.getJudgedMicros()));
        return sweep(pass, replica.range().start(), 0).thenCompose(_ -> log(replica, pass.standingRule(), next));
    }

    private CompletableFuture<Void> log(Replica replica, ExpiryRule rule, ExpiryMark mark) {
        return replica.proposer()
                .command(TabletCommand.newBuilder()
                        .setExpiryMark(mark.toBuilder().setRule(rule))
                        .setMarkNeedsRule(true));
    }

    private static Page.Picker expiredAt(TableSchema schema, long nowMicros) {
        Expiry expiry = schema.expiry().orElseThrow();
        Predicate<@Nullable Object> hasExpired = expiry.expiredAt(Micros.toInstant(nowMicros));
        return rows -> rows.stream()
                .filter(row -> hasExpired.test(
                        schema.columns().get(expiry.column()).isGenerated()
                                ? GeneratedColumns.of(schema).valueAt(expiry.column(), row.key())
                                : schema.valueAt(expiry.column(), row.key(), row.value())))
                .toList();
    }

    /** Goes on to the tablet's end, wherever splits and merges have put that by then. */
    private CompletableFuture<Void> sweep(Pass pass, Key from, int rows) {
        Replica replica = pass.replica();
        return sweeper.sweepPage(
                        replica,
                        replica::view,
                        new KeyRange(from, Key.EMPTY),
                        rows,
                        pass.picker(),
                        () -> envelope(pass))
                .thenCompose(swept -> swept.isEmpty() ? sweep(pass, from, rows) : goOn(pass, swept.get()));
    }

    private CompletableFuture<Void> goOn(Pass pass, Sweeper.Swept swept) {
        if (!(swept.result() instanceof WriteResult.Committed committed)) {
            throw SqlState.UNAVAILABLE.error("its deletes were not applied: " + swept.result());
        }
        expiredRows.increment(swept.logged(committed).deletedRows());
        Page page = swept.page();
        return pass.replica().range().endsAfter(page.keys())
                ? sweep(pass, page.keys().end(), page.nextRows())
                : Futures.done();
    }

    /** The node is one client of all its tablets, so that each keeps one small retry record for it. */
    private WriteRequest envelope(Pass pass) {
        clientId = clientId == 0 ? environment.entropy() : clientId;
        sequence++;
        return WriteRequest.newBuilder()
                .setClientId(clientId)
                .setSequence(sequence)
                .setFinishedBelow(sequence)
                .setFingerprint(environment.entropy())
                .setFirstSentTimestamp(pass.replica().last())
                .setExpiredBy(pass.standingRule())
                .build();
    }
}
