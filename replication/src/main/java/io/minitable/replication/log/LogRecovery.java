package io.minitable.replication.log;

import io.micrometer.core.instrument.Counter;
import io.minitable.core.SqlState;
import io.minitable.protocol.GroupLogRecord;
import io.minitable.protocol.GroupState;
import io.minitable.replication.disk.Bookmark;
import io.minitable.replication.disk.Disk;
import io.minitable.rpc.Environment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shared log as found at start. It ends at its first bad record. That makes a damaged log look like an old copy of
 * the disk, which replicas are ready for: they fetch the rest from the other voters before they vote.
 */
public record LogRecovery(SharedLog shared, NavigableMap<Long, GroupLog> logs, boolean damaged) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

    /** Reads the whole log, and fails if it is damaged and some group has no other voter. Blocks. */
    public static LogRecovery run(Environment environment, String name, Disk disk) {
        Segments segments = new Segments(disk);
        SharedLog shared = new SharedLog(environment, name, LogLimits.from(environment.settings()), segments);
        Replays replays = new Replays();
        List<Integer> numbers = segments.numbers();
        int first = numbers.isEmpty() ? 1 : numbers.getFirst();
        int last = first;
        Segments.Scan scan = new Segments.Scan(Segments.HEADER_BYTES, true, false);
        for (int next = 0; next < numbers.size() && scan.whole() && numbers.get(next) == first + next; next++) {
            last = first + next;
            scan = segments.scan(last, replays);
        }
        NavigableMap<Long, GroupLog> logs = new TreeMap<>();
        replays.byGroup.forEach((groupId, replay) -> logs.put(groupId, replay.finish(new GroupLog(shared, groupId))));
        List<Integer> lost = numbers.subList(Math.min(last - first + 1, numbers.size()), numbers.size());
        Counter damage = Counter.builder("minitable.replication.log.damaged")
                .description("Starts that found a corrupt log")
                .tag("host", name)
                .register(environment.meters());
        boolean damaged = scan.damaged() || !lost.isEmpty();
        if (damaged) {
            requireOtherCopies(name, logs.values());
            LOGGER.error("segment {} of the {} log is damaged; the rest will come from other replicas", last, name);
            damage.increment();
        }
        segments.deleteSpares();
        lost.reversed().forEach(segments::delete);
        segments.keep(last, scan.endOffset());
        long endPosition = Segments.position(last, scan.endOffset());
        long wholeRun = disk.bookmark()
                .filter(bookmark -> !damaged && bookmark.run() == replays.lastRun && bookmark.position() <= endPosition)
                .map(Bookmark::run)
                .orElse(0L);
        shared.resume(first, endPosition, wholeRun);
        return new LogRecovery(shared, logs, damaged);
    }

    private static void requireOtherCopies(String name, Collection<GroupLog> logs) {
        for (GroupLog log : logs) {
            if (!log.isBlank()
                    && log.effectiveMembers().getVotersCount()
                                    + log.effectiveMembers().getLearnersCount()
                            == 1) {
                throw SqlState.DATA_CORRUPTED.error(
                        "the " + name + " log fails its checksum, and group " + log.groupId() + " has no other replica",
                        "Restore the data folder from a backup.");
            }
        }
    }

    /** The records of all groups. */
    private static final class Replays implements Segments.Visitor {
        final Map<Long, Replay> byGroup = new TreeMap<>();
        long lastRun;

        @Override
        public void visit(GroupLogRecord record, long position, int sizeBytes) {
            lastRun = record.getBeginsWrite() ? record.getRun() : lastRun;
            byGroup.computeIfAbsent(record.getGroupId(), _ -> new Replay()).add(record, position, sizeBytes);
        }
    }

    /** One group's records. Its first entries may come before its first state, whose forerunner was trimmed. */
    private static final class Replay {
        private GroupState state = GroupState.getDefaultInstance();
        private long statePosition;
        private long commitIndex;
        private Deque<Entry> entries = new ArrayDeque<>();
        private Deque<Entry> copies = new ArrayDeque<>();

        void add(GroupLogRecord record, long position, int sizeBytes) {
            commitIndex = record.getCommitIndex();
            if (record.hasCopy()) {
                extend(copies, new Entry(record.getCopy(), position, sizeBytes));
                return;
            }
            if (record.hasEntry()) {
                extend(entries, new Entry(record.getEntry(), position, sizeBytes));
            } else {
                state = record.getState();
                statePosition = position;
                if (state.getReplacesEntries()) {
                    entries = copies;
                    copies = new ArrayDeque<>();
                }
                while (!entries.isEmpty()
                        && entries.getFirst().index() <= state.getBase().getIndex()) {
                    entries.removeFirst();
                }
            }
            copies.clear();
        }

        GroupLog finish(GroupLog log) {
            long baseIndex = state.getBase().getIndex();
            if (baseIndex == 0 || (!entries.isEmpty() && entries.getFirst().index() != baseIndex + 1)) {
                entries.clear();
            }
            log.restore(state, statePosition, List.copyOf(entries), commitIndex);
            return log;
        }

        private static void extend(Deque<Entry> run, Entry entry) {
            while (!run.isEmpty() && run.getLast().index() != entry.index() - 1) {
                run.removeLast();
            }
            run.addLast(entry);
        }
    }
}
