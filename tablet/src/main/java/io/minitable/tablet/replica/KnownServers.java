package io.minitable.tablet.replica;

import com.google.common.collect.EvictingQueue;
import io.minitable.protocol.Empty;
import io.minitable.protocol.ServerList;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The tablet servers that this one knows of. An old disk lacks those that joined later, so a server that has yet to hear the
 * controllers adds those that others name, and those that greet it. Each greets the next few, in the order of their addresses,
 * and the removed ones among those, which may come back from an old disk.
 */
final class KnownServers {
    /** A server that has run so long has been greeted, even if a connection had to be made anew. */
    static final Duration GREETED_AFTER = Duration.ofSeconds(3);

    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_GREETED = 8;
    private static final int MAX_REMOVED = 16;

    private final Environment environment;
    private final Cluster cluster;
    private final Supplier<Stream<String>> teammates;
    private final Runnable onLearning;
    private final Set<String> learned = new HashSet<>();

    /** The next few, as of the last greeting. */
    private List<String> next = List.of();

    private final Queue<String> removed = EvictingQueue.create(MAX_REMOVED);

    /** {@code teammates} gives the addresses of the voters of the tablets here. */
    KnownServers(Environment environment, Cluster cluster, Supplier<Stream<String>> teammates, Runnable onLearning) {
        this.teammates = teammates;
        this.environment = environment;
        this.cluster = cluster;
        this.onLearning = onLearning;
    }

    void start() {
        environment.rpc().serve(TabletAdminMethods.GREET, greeting -> {
            learn(greeting);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
        environment.loop().every(INTERVAL, this::greet);
    }

    /** The addresses of all but this one, from the next one on. */
    List<String> others() {
        NavigableSet<String> all = all();
        return Stream.concat(all.tailSet(self(), false).stream(), all.headSet(self(), false).stream())
                .toList();
    }

    /** It is the same on servers that know the same ones. */
    int digest() {
        return String.join(" ", all()).hashCode();
    }

    ServerList list() {
        return listOf(all());
    }

    void learn(ServerList list) {
        if (lacksCatalog() && list.getClusterId() == cluster.id() && !all().containsAll(list.getAddressesList())) {
            learned.addAll(list.getAddressesList());
            onLearning.run();
        }
    }

    private void greet() {
        List<String> others = others();
        removed.removeIf(others::contains);
        next.stream().filter(address -> !others.contains(address)).forEach(removed::add);
        next = others.stream().limit(MAX_GREETED).toList();

        // A large cluster keeps each server's peers few while it can. Any one greeter will do, since it names all the
        // others.
        Stream<String> greeted = others.size() > MAX_GREETED && cluster.hearsControllers()
                ? teammates
                        .get()
                        .filter(address -> !address.equals(self()))
                        .distinct()
                        .limit(MAX_GREETED)
                : next.stream();
        ServerList greeting = listOf(List.of(self()));
        Stream.concat(greeted, removed.stream())
                .forEach(address -> environment.rpc().call(address, TabletAdminMethods.GREET, greeting, INTERVAL));
    }

    private NavigableSet<String> all() {
        NavigableSet<String> all = new TreeSet<>(cluster.otherTabletServers());
        all.add(self());
        if (lacksCatalog()) {
            all.addAll(learned);
        }
        return all;
    }

    private boolean lacksCatalog() {
        return cluster.catalog().version() == 0;
    }

    private ServerList listOf(Collection<String> addresses) {
        return ServerList.newBuilder()
                .setClusterId(cluster.id())
                .addAllAddresses(addresses)
                .build();
    }

    private String self() {
        return environment.self().getAddress();
    }
}
