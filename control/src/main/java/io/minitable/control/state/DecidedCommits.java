package io.minitable.control.state;

import io.minitable.core.SqlState;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.CommitOutcome;
import io.minitable.protocol.Decide;
import io.minitable.protocol.DecidedCommit;
import io.minitable.rpc.cluster.Catalog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The outcomes of the commits whose home is the controllers: those that change tables' definitions together with rows. The first decision
 * in the log stands, be it the gateway's, or the abort that a part asks for when it has waited too long.
 *
 * <p>Nothing commits once the clock's ceiling has reached its deadline, and no outcome is forgotten before that. So a commit that is not
 * listed is either still open, or has no part left that waits for a timestamp.
 *
 * <p>They are listed in the catalog, so that nodes remind controllers that have gone back in time of the outcome with the definitions.
 */
public final class DecidedCommits {
    private final CatalogStore store;
    private final LongSupplier ceilingMicros;

    DecidedCommits(CatalogStore store, LongSupplier ceilingMicros) {
        this.store = store;
        this.ceilingMicros = ceilingMicros;
    }

    public static Optional<DecidedCommit> find(Catalog catalog, CommitId id) {
        return catalog.state().getCommitsList().stream()
                .filter(decided -> decided.getId().equals(id))
                .findFirst();
    }

    public static CommitOutcome outcomeOf(DecidedCommit decided) {
        return CommitOutcome.newBuilder()
                .setKind(decided.getTimestamp() == 0 ? CommitOutcome.Kind.ABORTED : CommitOutcome.Kind.COMMITTED)
                .setCommitTimestamp(decided.getTimestamp())
                .build();
    }

    /** Fails with 57014 if the catalog has the commit's outcome. */
    public static void requireUndecided(Catalog catalog, CommitId id) {
        if (find(catalog, id).isPresent()) {
            throw tooLate();
        }
    }

    private static RuntimeException tooLate() {
        return SqlState.QUERY_CANCELED.error("the commit was given up before the controllers came to it");
    }

    /** Fails unless the commit is still open, and its outcome fits the catalog. Returns what {@link #add} takes. */
    DecidedCommit checked(CommitId id, Decide decision, long timestamp) {
        requireUndecided(store.catalog(), id);
        if (hasPassed(decision.getDeadline())) {
            throw tooLate();
        }
        if (decision.getCommitTimestamp() == 0 || timestamp < decision.getCommitTimestamp()) {
            throw SqlState.INTERNAL_ERROR.error("a commit's timestamp is below the holds of its parts");
        }
        DecidedCommit.Builder decided =
                DecidedCommit.newBuilder().setId(id).setTimestamp(timestamp).setDeadline(decision.getDeadline());
        decision.getPartsList()
                .forEach(part -> decided.addParts(part.toBuilder().clearRoutes()));
        store.requireRoomFor(decided.build());
        return decided.build();
    }

    void add(DecidedCommit decided) {
        store.edit(next -> next.addCommits(decided));
    }

    void abortIfOpen(CommitId id, long deadline) {
        if (find(store.catalog(), id).isEmpty() && !hasPassed(deadline)) {
            add(DecidedCommit.newBuilder().setId(id).setDeadline(deadline).build());
        }
    }

    /** All the parts of these have been told. */
    void forget(List<CommitId> ids) {
        List<DecidedCommit> kept = store.catalog().state().getCommitsList().stream()
                .filter(decided -> !ids.contains(decided.getId()) || !hasPassed(decided.getDeadline()))
                .toList();
        store.edit(next -> next.clearCommits().addAllCommits(kept));
    }

    /** Takes over the outcomes of a forgotten history. Its definitions are recalled too, so its commit overrules an abort. */
    static void recall(CatalogStore store, Catalog remembered) {
        Map<CommitId, DecidedCommit> byId = new LinkedHashMap<>();
        for (Catalog catalog : List.of(store.catalog(), remembered)) {
            catalog.state()
                    .getCommitsList()
                    .forEach(decided -> byId.merge(
                            decided.getId(), decided, (own, theirs) -> own.getTimestamp() == 0 ? theirs : own));
        }
        store.edit(next -> next.clearCommits().addAllCommits(byId.values()));
    }

    private boolean hasPassed(long deadline) {
        return ceilingMicros.getAsLong() >= deadline;
    }
}
