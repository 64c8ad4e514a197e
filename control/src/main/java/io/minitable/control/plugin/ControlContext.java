package io.minitable.control.plugin;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.minitable.control.placement.Server;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Method;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a plug-in may use. {@link #clock}, {@link #nodes} and {@link #tablets} throw a {@link
 * io.minitable.rpc.NotLeaderException} except between {@link ControlPlugin#lead} and {@link ControlPlugin#follow}.
 */
public interface ControlContext {
    /** A node, and what the leader makes of it: whether it is up, gone or draining, and its host. */
    record Member(NodeRef node, Server server) {}

    Environment environment();

    /** As applied here so far. */
    Catalog catalog();

    /** Whether the catalog version is of this history, or of a forgotten one that has been recalled. */
    boolean accountsFor(long version);

    /** Answers the method while this controller leads, and otherwise sends the caller to the leader. */
    <Q extends MessageLite, R extends MessageLite> void serve(
            Method<Q, R> method, Function<Q, CompletableFuture<R>> handler);

    /**
     * Completes with the result of {@link PluginState#apply}. If it fails with a {@link
     * io.minitable.rpc.NotLeaderException} the command may still be applied, so commands have to be idempotent.
     */
    CompletableFuture<ByteString> propose(ControlPlugin plugin, ByteString command);

    /** Completes once the state here holds everything that was committed before the call. */
    CompletableFuture<Void> confirmLeadership();

    /** The cluster's time. Send it with a watermark, for {@link io.minitable.rpc.cluster.ClusterClock#observe}. */
    ClockReading clock();

    /** The nodes with this role, oldest first. An identity that is not among them is gone. */
    List<Member> nodes(NodeRole role);

    /** Whether every node has sent this leader a heartbeat, or has had the time to. */
    boolean hasHeardEveryone();

    Confirmation confirmation();

    /** Whether every tablet server that is up has this version of the catalog, or a later one, on its disk. */
    boolean isSavedByServers(long version);

    /** Whether no gateway can be served any more by controllers that a force has left behind. */
    boolean hasForceSpread();

    /** Whether these controllers are sure that no force has left them behind. */
    boolean hasMandate();

    /** How many {@link #nodes} there are, or a few more just after some were replaced. */
    int countNodes(NodeRole role);

    /** The tablets that have any of these keys, in order, with their leaders where known; none if there is no such table. */
    List<TabletRoute> tablets(long tableId, KeyRange keys);

    /** The first of those. */
    Optional<TabletRoute> tabletAt(long tableId, Key key);

    /** The keys of all of a table's tablets if they are no more than this, and else of an even draw of so many. */
    List<KeyRange> someTablets(long tableId, int count);

    /** Where to cut the keys so that each half has as many tablets, unless they are all in one. */
    Optional<Key> middleBoundary(long tableId, KeyRange keys);

    /** Whether all of a table's tablets have started, as applied here. */
    boolean hasStarted(long tableId);
}
