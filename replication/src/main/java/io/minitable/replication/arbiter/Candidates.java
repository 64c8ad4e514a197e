package io.minitable.replication.arbiter;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Which addresses a node takes as its arbiters. */
final class Candidates {
    private static final int WANTED = 3;

    private Candidates() {}

    /** Leaves out those on the node's own machine, which would go back in time with it, unless there is no other machine. */
    static List<String> apartFrom(String self, List<String> addresses) {
        List<String> others =
                addresses.stream().filter(address -> !address.equals(self)).toList();
        List<String> elsewhere = others.stream()
                .filter(address -> !machine(address).equals(machine(self)))
                .toList();
        return elsewhere.isEmpty() ? others : elsewhere;
    }

    /** Three, or the only one. Two would stop when either does. Those that answer come first, and then those in use. */
    static List<String> choose(List<String> candidates, Predicate<String> answers, List<String> inUse) {
        if (candidates.size() == 2) {
            return List.of();
        }
        return candidates.stream()
                .sorted(Comparator.comparing((String address) -> !answers.test(address))
                        .thenComparing(address -> !inUse.contains(address)))
                .limit(WANTED)
                .sorted()
                .toList();
    }

    private static String machine(String address) {
        int colon = address.lastIndexOf(':');
        return colon < 0 ? address : address.substring(0, colon);
    }
}
