package io.minitable.control.state;

import io.minitable.protocol.ScheduleChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps the catalog's list of what operators did to schedules. Versions rise across a rollback, so they order two histories too. */
final class ScheduleChanges {
    private static final int MAX_ENDED = 256;

    private ScheduleChanges() {}

    /** The last change of each location, oldest first. */
    static List<ScheduleChange> joined(List<ScheduleChange> some, List<ScheduleChange> others) {
        List<ScheduleChange> all = new ArrayList<>(some);
        all.addAll(others);
        all.sort(Comparator.comparingLong(ScheduleChange::getVersion));
        List<ScheduleChange> last = new ArrayList<>();
        Set<String> locations = new HashSet<>();
        int ended = 0;
        for (ScheduleChange change : all.reversed()) {
            if (locations.add(change.getLocation()) && (change.hasSchedule() || ++ended <= MAX_ENDED)) {
                last.add(change);
            }
        }
        return last.reversed();
    }
}
