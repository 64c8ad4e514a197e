package io.minitable.query.fetch;

import io.minitable.client.Table;
import io.minitable.client.TabletCall;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.VersionRequest;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the leaders of a table's tablets when their rows last changed. If two sets of answers are equal, none did between. */
final class TabletVersions {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private TabletVersions() {}

    /** No later change has a timestamp up to {@code completeTo}. */
    static Set<TabletVersion> of(Table table, List<KeyRange> ranges, long completeTo, Cancellation cancellation) {
        Set<TabletVersion> versions = new HashSet<>();
        var answered = new KeyRangeMap<TabletVersion>();
        for (List<KeyRange> gaps = ranges;
                !gaps.isEmpty();
                gaps = gaps.stream().flatMap(gap -> answered.gaps(gap).stream()).toList()) {
            List<Key> keys = new Cuts(table, gaps, cancellation).firstKeys(gaps);
            for (TabletVersion version : cancellation.await(Futures.all(
                    keys.stream().map(key -> ask(table, key, completeTo)).toList()))) {
                answered.put(Messages.range(version.getKeys()), version);
                versions.add(version);
            }
        }
        return versions;
    }

    static CompletableFuture<TabletVersion> ask(Table table, Key key, long completeTo) {
        return table.call(new TabletCall<>(
                key,
                TabletMethods.VERSION,
                tablet -> VersionRequest.newBuilder()
                        .setTableId(table.id())
                        .setTabletId(tablet.getTabletId())
                        .setKey(key.toByteString())
                        .setCompleteTo(completeTo)
                        .build(),
                response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                TIMEOUT));
    }
}
