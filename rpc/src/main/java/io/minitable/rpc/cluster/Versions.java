package io.minitable.rpc.cluster;

import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BuildDescription;
import io.minitable.protocol.VersionState;
import java.util.Optional;

/** Reads the messages about builds and cluster versions. */
public final class Versions {
    public static final BuildDescription OWN_BUILD = BuildDescription.newBuilder()
            .setVersion(Build.CURRENT.version())
            .setOldestClusterVersion(Build.CURRENT.oldest().number())
            .build();

    /** What to do about a running cluster that is too old for this program. */
    public static final String WAYS_UP =
            ("Either roll every node to %1$s and CALL minitable.finish_upgrade('%1$s') first,"
                            + " or stop every node and then start them all with %2$s")
                    .formatted(Build.CURRENT.oldest(), Build.NEWEST);

    private Versions() {}

    /** A node that has not said is taken for the first release that does. */
    public static Build build(BuildDescription described) {
        return new Build(
                described.getVersion().isEmpty() ? ClusterVersion.FIRST.toString() : described.getVersion(),
                ClusterVersion.stored(described.getOldestClusterVersion()));
    }

    public static ClusterVersion active(VersionState cluster) {
        return ClusterVersion.stored(cluster.getActive());
    }

    public static ClusterVersion required(VersionState cluster) {
        return ClusterVersion.stored(cluster.getRequired());
    }

    /** Whether this program works in the cluster only once the controllers have raised its version. */
    public static boolean isTooOld(VersionState cluster) {
        return !active(cluster).isAtLeast(Build.CURRENT.oldest());
    }

    /** Why a node of this build must stay out of the cluster, if it must. */
    public static Optional<MinitableException> refusal(Build build, VersionState cluster) {
        if (!build.newest().isAtLeast(required(cluster))) {
            return Optional.of(SqlState.CONFIGURATION_ERROR.error(
                    "the cluster has been upgraded to %s, and this is Minitable %s. Run %1$s or later"
                            .formatted(required(cluster), build.version())));
        }
        if (!active(cluster).isAtLeast(build.oldest())) {
            return Optional.of(
                    SqlState.CONFIGURATION_ERROR.error("the cluster is at version %s, and this is Minitable %s. %s"
                            .formatted(active(cluster), build.version(), WAYS_UP)));
        }
        return Optional.empty();
    }

    /** Fails if this program must stay out of the cluster. */
    public static void requireAdmitted(VersionState cluster) {
        refusal(Build.CURRENT, cluster).ifPresent(refusal -> {
            throw refusal;
        });
    }
}
