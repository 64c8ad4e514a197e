package io.minitable.tablet.state;

import io.minitable.protocol.CommitId;
import io.minitable.protocol.OutcomeRecord;
import java.util.Collection;
import java.util.Collections;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The outcomes of the commits whose home key a tablet has. One that is stored never changes its kind or its timestamp. */
public final class Outcomes {
    private final TreeMap<CommitId, OutcomeRecord> byId = new TreeMap<>(Parts.ORDER);
    private final TreeMap<CommitId, OutcomeRecord> untold = new TreeMap<>(Parts.ORDER);

    Outcomes() {}

    public @Nullable OutcomeRecord get(CommitId commit) {
        return byId.get(commit);
    }

    /** The commits of which some part may not have been told. It changes with the next entry. */
    public Collection<OutcomeRecord> untold() {
        return Collections.unmodifiableCollection(untold.values());
    }
}
