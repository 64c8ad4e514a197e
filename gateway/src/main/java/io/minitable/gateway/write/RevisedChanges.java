package io.minitable.gateway.write;

import io.minitable.core.Key;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.protocol.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What has become of those of one statement's changes that have missed: for each key a change that was made anew, or none. */
final class RevisedChanges implements AutoCloseable {
    private final HeldLog log;

    RevisedChanges(StatementContext context) {
        this.log = new HeldLog(context.services().spools(), context.services().memory());
    }

    boolean isEmpty() {
        return log.keys() == 0;
    }

    /** Notes that the key's row is left alone, unless {@link #replace} follows. */
    void drop(Key key) {
        Change none = Change.toRead(key);
        log.append(new HeldLog.Entry(0, HeldLog.Effect.UNAPPLIED, none, none));
    }

    void replace(Change change) {
        log.append(new HeldLog.Entry(0, HeldLog.Effect.APPLIED, change, change));
    }

    /** The same revision, which also notes here what it makes of each change. */
    Sender.Revision noting(Sender.Revision revision) {
        return (missed, sink) -> {
            missed.forEach(change -> drop(change.key()));
            revision.revise(missed, change -> {
                replace(change);
                sink.accept(change);
            });
        };
    }

    /** What stands for these changes now, in their order. A check stands for a row that the statement had left alone at first. */
    List<Change> applyTo(List<Change> originals) {
        List<Change> current = new ArrayList<>(originals.size());
        for (Change original : originals) {
            Optional<HeldLog.Entry> revision = isEmpty() ? Optional.empty() : log.last(original.key());
            if (revision.isPresent()) {
                revision.filter(HeldLog.Entry::isApplied).ifPresent(entry -> current.add(entry.change()));
            } else if (original.write().kind() != Mutation.Kind.CHECK) {
                current.add(original);
            }
        }
        return current;
    }

    /** The same for all the batches. */
    Batches applyTo(Batches originals) {
        return new Batches() {
            @Override
            public List<Change> takeBatch() {
                for (List<Change> batch = originals.takeBatch(); !batch.isEmpty(); batch = originals.takeBatch()) {
                    List<Change> current = applyTo(batch);
                    if (!current.isEmpty()) {
                        return current;
                    }
                }
                return List.of();
            }

            @Override
            public long heapBytes(int batches) {
                return originals.heapBytes(batches);
            }
        };
    }

    @Override
    public void close() {
        log.close();
    }
}
