package io.minitable.rpc.cluster;

import io.minitable.core.Build;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Tells a stopped cluster from a running one, when its data is of a cluster version below {@link Build#oldest}. This release raises
 * the version of a stopped one. A running one may still want to go back, and its nodes would refuse what this release sends.
 */
public final class OlderNodes {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private OlderNodes() {}

    /** Why to stay out, if one of these addresses answers with such a build. One that is silent counts as stopped. */
    public static CompletableFuture<Optional<MinitableException>> refusal(
            Environment environment, Collection<String> addresses, Predicate<Build> isInTheWay) {
        List<CompletableFuture<Optional<MinitableException>>> asked = addresses.stream()
                .map(address -> environment
                        .buildAt(address, PATIENCE)
                        .thenApply(build -> build.filter(isInTheWay).map(older -> refusal(address, older))))
                .toList();
        return Futures.all(asked)
                .thenApply(all -> all.stream().flatMap(Optional::stream).findFirst());
    }

    private static MinitableException refusal(String address, Build older) {
        return SqlState.CONFIGURATION_ERROR.error(
                "%s runs Minitable %s under a cluster version below %s, and this is %s. %s"
                        .formatted(
                                address,
                                older.version(),
                                Build.CURRENT.oldest(),
                                Build.CURRENT.version(),
                                Versions.WAYS_UP));
    }
}
