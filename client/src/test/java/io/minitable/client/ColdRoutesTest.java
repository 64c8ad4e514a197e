package io.minitable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Settings;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.PackedRoutes;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ColdRoutesTest {
    private static final long TABLETS = 20_000;
    private static final int PAGE = 1_000;

    private final World world = new World(1);
    private final VirtualProcess server = world.start("server", Settings.defaults());
    private final VirtualProcess client = world.start("client", Settings.defaults());
    private final NavigableMap<Key, TabletRoute> tablets = new TreeMap<>();
    private final List<Integer> answerSizes = new ArrayList<>();

    @Test
    void aClientThatWritesAllOverATableReadsEachRouteOnceAndInFullPages() {
        for (long id = 0; id < TABLETS; id++) {
            KeyRange keys =
                    new KeyRange(id == 0 ? Key.EMPTY : Key.of(id), id + 1 == TABLETS ? Key.EMPTY : Key.of(id + 1));
            tablets.put(
                    keys.start(),
                    TabletRoute.newBuilder()
                            .setTableId(1)
                            .setTabletId(id)
                            .setKeys(Messages.of(keys))
                            .addReplicas(server.self())
                            .build());
        }
        server.rpc()
                .serve(
                        RoutingMethods.LOCATE,
                        request -> server.after(Duration.ofMillis(100)).thenApply(_ -> page(request)));
        Routes routes =
                new Routes(1, client.loop(), new ControllerChannel(client.loop(), client.rpc(), List.of("server")));

        SplittableRandom random = new SplittableRandom(1);
        for (int millis = 0; millis < 5_000; millis++) {
            Key key = Key.of(random.nextLong(TABLETS));
            if (routes.find(key) == null) {
                client.loop().execute(() -> routes.refresh(key));
            }
            world.runFor(Duration.ofMillis(1));
        }

        long known = tablets.keySet().stream()
                .filter(key -> routes.find(key) != null)
                .count();
        assertThat(known).isGreaterThan(TABLETS * 99 / 100);
        assertThat(answerSizes.stream().mapToLong(size -> size).sum()).isLessThanOrEqualTo(TABLETS);
        assertThat(answerSizes).filteredOn(size -> size > 64).hasSizeLessThan(25);
    }

    private LocateResponse page(LocateRequest request) {
        Key end = Key.from(request.getEndKey());
        List<TabletRoute> page = tablets.tailMap(tablets.floorKey(Key.from(request.getStartKey()))).keySet().stream()
                .takeWhile(start -> end.equals(Key.EMPTY) || start.compareTo(end) < 0)
                .limit(Math.min(PAGE, request.getMaxRoutes()))
                .map(tablets::get)
                .toList();
        answerSizes.add(page.size());
        return LocateResponse.newBuilder()
                .addRoutes(page.getFirst())
                .setPage(PackedRoutes.pack(request.getTakesPage() ? page : List.of()))
                .build();
    }
}
