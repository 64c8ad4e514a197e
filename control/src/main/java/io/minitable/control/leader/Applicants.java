package io.minitable.control.leader;

import io.minitable.core.Micros;
import io.minitable.protocol.NodeRef;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a late heartbeat from registering a node that has ended. An applicant is told the cluster's time and sends it back,
 * and so shows when it lived. It may not displace one that has shown a later time.
 */
final class Applicants {
    private static final long VALID_MICROS = 3 * Micros.PER_SECOND;

    private final long termStartMicros;
    private final List<Admitted> recent = new ArrayList<>();

    private record Admitted(NodeRef node, long livedAtMicros) {
        boolean isRivalOf(NodeRef other) {
            return node.getId() == other.getId()
                    || node.getName().equals(other.getName())
                    || node.getAddress().equals(other.getAddress());
        }
    }

    Applicants(long termStartMicros) {
        this.termStartMicros = termStartMicros;
    }

    /** Whether a node that lived at this time is to be registered. Earlier leaders admitted nobody after this term began. */
    boolean admit(NodeRef node, long livedAtMicros, long nowMicros) {
        long oldestMicros = Math.max(termStartMicros, nowMicros - VALID_MICROS);
        recent.removeIf(admitted -> admitted.livedAtMicros() < oldestMicros);
        if (livedAtMicros < oldestMicros
                || livedAtMicros > nowMicros
                || recent.stream()
                        .anyMatch(admitted -> admitted.livedAtMicros() >= livedAtMicros && admitted.isRivalOf(node))) {
            return false;
        }
        recent.add(new Admitted(node, livedAtMicros));
        return true;
    }
}
