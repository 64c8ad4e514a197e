package io.minitable.lab.failures;

import io.minitable.node.RoleName;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Confines the tablet servers of each zone to one core, and this process and the other nodes to the rest, until it is closed. */
final class ZoneCores implements AutoCloseable {
    private static final int ZONES = 3;

    private final LocalCluster cluster;
    private final List<Integer> usualCores;
    private final List<Integer> zoneCores;
    private final List<List<LocalNode>> zones;

    ZoneCores(LocalCluster cluster, int spareCore) throws IOException, InterruptedException {
        this.cluster = cluster;
        this.usualCores = Machines.coresOf(ProcessHandle.current());
        this.zones = List.copyOf(cluster.nodes(RoleName.TABLET).stream()
                .collect(Collectors.groupingBy(node -> node.zone().orElse(""), TreeMap::new, Collectors.toList()))
                .values());
        List<Integer> cores = new ArrayList<>(usualCores);
        cores.add(spareCore);
        if (zones.size() != ZONES || cores.size() <= ZONES) {
            throw new IOException("a starved team needs three zones and at least four cores. Use bench/failures");
        }
        this.zoneCores = cores.subList(cores.size() - ZONES, cores.size());
        confineAll(cores.subList(0, cores.size() - ZONES));
        for (int zone = 0; zone < ZONES; zone++) {
            for (LocalNode node : zones.get(zone)) {
                Machines.confine(node.process().orElseThrow(), List.of(zoneCores.get(zone)));
            }
        }
    }

    List<LocalNode> servers(int zone) {
        return zones.get(zone);
    }

    /** The commands of so many busy loops on each of these zones' cores. */
    List<List<String>> busyLoops(int count, int... zoneNumbers) {
        return IntStream.of(zoneNumbers)
                .mapToObj(zone ->
                        Machines.busyLoop("taskset", "-c", zoneCores.get(zone).toString()))
                .flatMap(loop -> Collections.nCopies(count, loop).stream())
                .toList();
    }

    private void confineAll(List<Integer> cores) throws IOException, InterruptedException {
        Machines.confine(ProcessHandle.current(), cores);
        for (LocalNode node : cluster.nodes()) {
            Machines.confine(node.process().orElseThrow(), cores);
        }
    }

    @Override
    public void close() throws IOException, InterruptedException {
        confineAll(usualCores);
    }
}
