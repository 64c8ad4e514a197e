package io.minitable.tablet.pin;

import io.minitable.protocol.CommitId;
import io.minitable.tablet.state.CommitPart;
import io.minitable.tablet.state.Parts;
import java.util.ArrayList;
import java.util.List;

/** The parts that a read has found on arrival. It waits for no later ones, so a stream of commits cannot starve it. */
final class AwaitedParts {
    private final ReadKeys keys;
    private final List<CommitId> commits;

    AwaitedParts(ReadKeys keys, List<CommitPart> parts) {
        this.keys = keys;
        this.commits = new ArrayList<>(parts.size());
        parts.forEach(part -> commits.add(part.id()));
    }

    private AwaitedParts(AwaitedParts original) {
        this.keys = original.keys;
        this.commits = new ArrayList<>(original.commits);
    }

    AwaitedParts copy() {
        return new AwaitedParts(this);
    }

    /** Whether each has been dropped, or has put its rows of the keys into place. */
    boolean haveEnded(Parts parts) {
        commits.removeIf(commit -> {
            CommitPart part = parts.get(commit);
            return part == null || !keys.mayBeChangedBy(part, Long.MAX_VALUE);
        });
        return commits.isEmpty();
    }
}
