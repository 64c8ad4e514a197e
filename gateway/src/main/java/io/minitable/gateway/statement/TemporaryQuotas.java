package io.minitable.gateway.statement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.minitable.client.Write;
import io.minitable.control.state.Ownership;
import io.minitable.core.Gate;
import io.minitable.core.SqlState;
import io.minitable.gateway.peers.Gateways;
import io.minitable.protocol.Owner;
import io.minitable.protocol.SqlRole;
import io.minitable.protocol.TemporaryUsage;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.rpc.methods.GatewayMethods;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The limits on what one user keeps in temporary tables and views, over all sessions and gateways. A session first counts what it is
 * about to take, and then adds up the others', so two at once count each other. A gateway that does not answer is left out.
 *
 * <p>Bytes are counted only for a <em>restricted</em> user, who may write no other table. They are those of the writes to each table that
 * still exists, and of the rows that open transactions hold.
 */
public final class TemporaryQuotas {
    private static final int MAX_RELATIONS = 32;
    private static final long MAX_BYTES = 256 << 20;

    /** A statement's rows lie in the spool twice while its transaction takes them over, each time with an index. */
    private static final long MAX_SPOOL_BYTES = 4 * MAX_BYTES;

    /** The other gateways are asked once for so many bytes, which is also how far each may take a user past the limit. */
    private static final long BYTES_BETWEEN_ASKS = 1 << 20;

    private final Cluster cluster;
    private final Controllers controllers;
    private final Gateways gateways;
    private final SpoolSpace spool;
    private final LoadingCache<Owner, Account> accounts =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(Account::new));

    public TemporaryQuotas(
            Environment environment, Cluster cluster, Controllers controllers, Gateways gateways, SpoolSpace spool) {
        this.cluster = cluster;
        this.controllers = controllers;
        this.gateways = gateways;
        this.spool = spool;
        environment.rpc().serve(GatewayMethods.TEMPORARY_USAGE, user -> {
            Account account = accounts.getUnchecked(user);
            return completedFuture(TemporaryUsage.newBuilder()
                    .setRelations(account.relationsHere())
                    .setBytes(account.bytesHere())
                    .build());
        });
    }

    public static long sizeOf(List<Write> writes) {
        return writes.stream()
                .mapToLong(write ->
                        (long) write.key().bytes().length + write.value().size())
                .sum();
    }

    /** One user's sessions on this gateway. Any thread may call. */
    private final class Account {
        private final Owner user;
        private final SpoolSpace spoolShare = spool.share(MAX_SPOOL_BYTES);

        /** Those that may keep something. */
        private final Set<OfSession> sessions = ConcurrentHashMap.newKeySet();

        private final AtomicLong bytesSinceAsk = new AtomicLong(BYTES_BETWEEN_ASKS);
        private volatile long bytesElsewhere;

        Account(Owner user) {
            this.user = user;
        }

        int relationsHere() {
            return sessions.stream().mapToInt(session -> session.relations).sum();
        }

        long bytesHere() {
            return sessions.stream().mapToLong(session -> session.bytes()).sum();
        }

        List<TemporaryUsage> askOthers() {
            return Gate.USERS_BY_ID.isOpenAt(cluster.version())
                    ? new Cancellation()
                            .await(gateways.askOthers(GatewayMethods.TEMPORARY_USAGE, user))
                            .replies()
                    : List.of();
        }

        /** What was last heard may be out of date, and so never refuses a write by itself. */
        void requireRoom(long addedBytes) {
            if (bytesSinceAsk.addAndGet(addedBytes) < BYTES_BETWEEN_ASKS && fits()) {
                return;
            }
            bytesSinceAsk.set(0);
            bytesElsewhere =
                    askOthers().stream().mapToLong(TemporaryUsage::getBytes).sum();
            if (!fits()) {
                // A table that was just dropped may still be in this gateway's.
                var _ = controllers.newestCatalog(new Cancellation());
            }
            if (!fits()) {
                throw SqlState.LIMIT_EXCEEDED.error(
                        "this user would have written over " + (MAX_BYTES >> 20) + " MB to temporary tables",
                        "Drop or truncate some, in any session. An admin can lift the limit with GRANT CREATE ON SCHEMA public.");
            }
        }

        private boolean fits() {
            return bytesHere() + bytesElsewhere <= MAX_BYTES;
        }
    }

    /** One session's part. Only its thread changes it. */
    public final class OfSession {
        private final Supplier<SqlRole> role;
        private final Account account;
        private final Map<Long, Long> bytesByTableId = new ConcurrentHashMap<>();
        private volatile long heldBytes;
        private volatile int relations;

        public OfSession(Supplier<SqlRole> role) {
            this.role = role;
            this.account = accounts.getUnchecked(Ownership.ownerFor(role.get()));
        }

        private boolean isRestricted() {
            SqlRole user = role.get();
            return user.getKind() == SqlRole.Kind.ANALYST && !user.getMayCreate();
        }

        /** Where its statements keep the rows that wait to be written. */
        public SpoolSpace spool() {
            return isRestricted() ? account.spoolShare : spool;
        }

        /** Fails unless the session may have so many tables and views. Admins have that limit for each session. */
        public void requireRoomFor(int count) {
            boolean countsOthers = count > relations && role.get().getKind() != SqlRole.Kind.ADMIN;
            relations = count;
            account.sessions.add(this);
            int total = countsOthers
                    ? account.relationsHere()
                            + account.askOthers().stream()
                                    .mapToInt(TemporaryUsage::getRelations)
                                    .sum()
                    : count;
            if (total > MAX_RELATIONS) {
                throw SqlState.LIMIT_EXCEEDED.error(
                        "a user can have at most " + MAX_RELATIONS + " temporary tables and views",
                        "Drop some, in any session.");
            }
        }

        /** Whether writes to this table of the catalog are to be {@linkplain #charge charged}. */
        public boolean isChargedFor(String table) {
            return TemporaryName.is(table) && isRestricted();
        }

        /** Counts writes that are about to be sent, or fails. */
        public void charge(long tableId, long bytes) {
            bytesByTableId.merge(tableId, bytes, Long::sum);
            account.sessions.add(this);
            try {
                account.requireRoom(bytes);
            } catch (RuntimeException refusal) {
                refund(tableId, bytes);
                throw refusal;
            }
        }

        /** For writes that are known not to have been made. */
        public void refund(long tableId, long bytes) {
            bytesByTableId.computeIfPresent(tableId, (_, charged) -> charged > bytes ? charged - bytes : null);
        }

        /** Counts what the transaction now holds. If that is too much it fails, and the caller gives up what it has added. */
        public void chargeHeld(HeldBlock block) {
            long bytes = block.temporaryBytes();
            long addedBytes = bytes - heldBytes;
            if (addedBytes != 0 && isRestricted()) {
                heldBytes = bytes;
                account.sessions.add(this);
                if (addedBytes > 0) {
                    account.requireRoom(addedBytes);
                }
            }
        }

        /** Gives up the room for which the session has no more use, after its statements have ended, failed or been rolled back. */
        void settle(TemporaryTables.OfSession tables, HeldBlock block) {
            if (account.sessions.contains(this)) {
                relations = tables.countAfter(block.definitions().relationNames());
                heldBytes = Math.min(heldBytes, block.temporaryBytes());
                if (tables.isEmpty() && block.isEmpty()) {
                    close();
                }
            }
        }

        /** A table and the successor that is being filled for it count as the larger of the two. That of a lasting table is free. */
        private long bytes() {
            Catalog catalog = cluster.catalog();
            bytesByTableId.keySet().removeIf(id -> cluster.catalog().table(id).isEmpty());
            Map<Long, Long> largest = new HashMap<>();
            bytesByTableId.forEach((id, bytes) -> catalog.table(id)
                    .map(table ->
                            catalog.table(table.descriptor().getSucceedsId()).orElse(table))
                    .filter(table -> TemporaryName.is(table.name()))
                    .ifPresent(table -> largest.merge(table.id(), bytes, Math::max)));
            return heldBytes
                    + largest.values().stream().mapToLong(Long::longValue).sum();
        }

        /** For a session that has given up all its tables. It can be used again. */
        public void close() {
            account.sessions.remove(this);
            bytesByTableId.clear();
            heldBytes = 0;
            relations = 0;
        }
    }
}
