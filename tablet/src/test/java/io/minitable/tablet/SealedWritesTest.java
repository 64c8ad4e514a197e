package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLET;
import static io.minitable.tablet.Requests.puts;
import static io.minitable.tablet.VirtualServers.assertFails;

import io.minitable.core.SqlState;
import io.minitable.protocol.SealTabletRequest;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.methods.TabletAdminMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SealedWritesTest {
    /** The controllers destroy a sealed tablet's replicas at once, in any order. */
    @Test
    void aWriteIsRefusedForCertainThoughTheFollowersAreGone() {
        VirtualServers cluster = new VirtualServers(Map.of());
        cluster.write(puts(0, 10, "a"));
        Server leader = cluster.leader(0);
        WriteRequest late = cluster.next(puts(10, 11, "late"));
        var _ = cluster.call(
                leader,
                TabletAdminMethods.SEAL,
                SealTabletRequest.newBuilder().setTabletId(TABLET).build());
        cluster.servers.stream().filter(server -> !server.equals(leader)).forEach(Server::losePower);

        assertFails(() -> cluster.call(leader, TabletMethods.WRITE, late), SqlState.UNDEFINED_TABLE);
    }
}
