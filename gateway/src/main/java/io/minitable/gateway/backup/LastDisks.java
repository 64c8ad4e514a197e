package io.minitable.gateway.backup;

import com.google.common.collect.Iterators;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeDescription;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What silent tablet servers last had mounted. They may be the only ones with the share, while all that agree look at one machine's own disk. */
record LastDisks(List<NodeDescription> silent) {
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
        Map<String, String> disks = agreeing.next();
        Optional<MinitableException> doubt = silent.stream()
                .flatMap(server -> disks.entrySet().stream()
                        .flatMap(disk -> doubtOf(server, disk.getKey(), disk.getValue()).stream()))
                .findFirst();
        if (doubt.isPresent() && Iterators.all(agreeing, disks::equals)) {
            throw doubt.get();
        }
    }

    private static Optional<MinitableException> doubtOf(NodeDescription server, String folder, String disk) {
        return Optional.ofNullable(server.getBackupDisksMap().get(folder))
                .filter(last -> !last.isEmpty() && !last.equals(disk))
                .map(last -> SqlState.IO_ERROR.error(
                        "tablet server %s is silent, and had %s at \"%s\", where the others have %s"
                                .formatted(server.getNode().getName(), last, folder, disk.isEmpty() ? "nothing" : disk),
                        "Mount the share on the others. If they have it, start that server with it too, or drain it."));
    }
}
