package io.minitable.gateway.backup;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeDescription;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What silent tablet servers last had mounted. They may be the only ones with the share, while all that agree look at one machine's own disk. */
record LastDisks(List<NodeDescription> silent) {
    /** A silent server had one disk at a folder, where another is seen. */
    private record Doubt(String server, String folder, String last, String seen) {
        MinitableException error() {
            return SqlState.IO_ERROR.error(
                    "tablet server %s is silent, and had %s at \"%s\", where the others have %s"
                            .formatted(server, last, folder, seen.isEmpty() ? "nothing" : seen),
                    "Mount the share on the others. If they have it, start that server with it too, or drain it.");
        }
    }

    /**
     * Fails with 58030 if all that agree have one disk where a silent server had another. Servers that agree from several disks show that
     * the share is mounted further down, or goes by several names.
     *
     * @param agreeing the disks that each of them has above the location, of which no more are taken than it needs
     */
    void requireAmong(Iterator<Map<String, String>> agreeing) {
        if (silent.stream().allMatch(server -> server.getBackupDisksCount() == 0)) {
            return;
        }
        Map<String, String> first = agreeing.next();
        List<Doubt> doubts = new ArrayList<>();
        silent.forEach(server -> doubtOf(server, first).ifPresent(doubts::add));
        while (!doubts.isEmpty() && agreeing.hasNext()) {
            Map<String, String> disks = agreeing.next();
            doubts.removeIf(doubt -> !doubt.seen.equals(disks.get(doubt.folder)));
        }
        if (!doubts.isEmpty()) {
            throw doubts.getFirst().error();
        }
    }

    /** The lowest of the server's folders above the location is the one on its disk. */
    private static Optional<Doubt> doubtOf(NodeDescription server, Map<String, String> disks) {
        return disks.entrySet().stream()
                .map(disk -> new Doubt(
                        server.getNode().getName(),
                        disk.getKey(),
                        server.getBackupDisksOrDefault(disk.getKey(), ""),
                        disk.getValue()))
                .filter(doubt -> !doubt.last.isEmpty())
                .max(Comparator.comparingInt(doubt -> doubt.folder.length()))
                .filter(doubt -> !doubt.last.equals(doubt.seen));
    }
}
