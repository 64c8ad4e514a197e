package io.minitable.control.state;

import static java.util.stream.Collectors.toSet;

import io.minitable.protocol.CatalogState;
import io.minitable.protocol.RecentChanges;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The {@link Subjects} that the controllers and a forgotten history have each changed since they parted. */
record Divergence(Set<Long> own, Set<Long> theirs) {
    /** The list travels to every node with the catalog, at up to 24 bytes a subject. */
    private static final int MAX_SUBJECTS = 2_048;

    /** Empty unless both lists of changes reach back to a version that the two histories share. */
    static Optional<Divergence> of(CatalogState present, CatalogState remembered) {
        RecentChanges own = present.getChanges();
        RecentChanges theirs = remembered.getChanges();
        boolean overlap = versions(own).contains(theirs.getSinceVersion())
                || versions(theirs).contains(own.getSinceVersion());
        return present.hasChanges() && remembered.hasChanges() && overlap
                ? Optional.of(new Divergence(unknownTo(theirs, own), unknownTo(own, theirs)))
                : Optional.empty();
    }

    private static Set<Long> versions(RecentChanges list) {
        return Stream.concat(
                        Stream.of(list.getSinceVersion()),
                        list.getChangesList().stream().map(RecentChanges.Change::getVersion))
                .collect(toSet());
    }

    private static Set<Long> unknownTo(RecentChanges other, RecentChanges list) {
        Set<Long> known = versions(other);
        return list.getChangesList().stream()
                .filter(change -> change.getVersion() > other.getSinceVersion() && !known.contains(change.getVersion()))
                .flatMap(change -> change.getSubjectsList().stream())
                .collect(toSet());
    }

    /** Where both have changed a thing, the controllers' own change is the later one. */
    boolean takesTheirs(long subject) {
        return theirs.contains(subject) && !own.contains(subject);
    }

    /** The changes of both lists, as far back as both reach and as fit. */
    static RecentChanges joined(RecentChanges one, RecentChanges other) {
        long sinceVersion = Math.max(one.getSinceVersion(), other.getSinceVersion());
        NavigableMap<Long, RecentChanges.Change> byVersion = new TreeMap<>();
        for (RecentChanges list : List.of(one, other)) {
            list.getChangesList().forEach(change -> byVersion.put(change.getVersion(), change));
        }
        int subjects = 0;
        for (RecentChanges.Change change :
                byVersion.tailMap(sinceVersion, false).descendingMap().values()) {
            subjects += change.getSubjectsCount();
            if (subjects > MAX_SUBJECTS) {
                sinceVersion = change.getVersion();
                break;
            }
        }
        return RecentChanges.newBuilder()
                .setSinceVersion(sinceVersion)
                .addAllChanges(byVersion.tailMap(sinceVersion, false).values())
                .build();
    }
}
