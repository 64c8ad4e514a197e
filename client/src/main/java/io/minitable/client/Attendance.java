package io.minitable.client;

import io.minitable.protocol.AttendRequest;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.JavaClient;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Tells the controllers that this client runs, from before it has a route until it closes. A force waits for a client that has
 * fallen silent, since it may be cut off with the old replicas, and the others hear of the force in the answers.
 */
final class Attendance {
    static final Duration FAREWELL_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration INTERVAL_UNTIL_LISTED = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Loop loop;
    private final Rpc rpc;
    private final ControllerChannel controllers;
    private final Consumer<AttendResponse> listener;
    private final AttendRequest.Builder request;
    private boolean hasBegun;
    private boolean isListed;

    Attendance(
            Environment environment, List<String> controllerAddresses, String name, Consumer<AttendResponse> listener) {
        this.loop = environment.loop();
        this.controllers = new ControllerChannel(loop, environment.rpc(), controllerAddresses);
        this.rpc = environment.rpc();
        this.listener = listener;
        this.request = AttendRequest.newBuilder()
                .setClient(JavaClient.newBuilder()
                        .setId(environment.random().nextLong() | 1)
                        .setName(name));
    }

    /** It asks no name server, which could take seconds. */
    static String nameOfThisProcess() {
        String process = "process " + ProcessHandle.current().pid();
        try {
            return process + " on "
                    + Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
        } catch (IOException notLinux) {
            return process;
        }
    }

    /** Completes once the controllers list this client. Any thread may call. */
    CompletableFuture<Void> begin(Duration timeout) {
        return loop.submit(() -> {
            CompletableFuture<Void> listed = isListed ? Futures.done() : attend(timeout);
            if (!hasBegun) {
                hasBegun = true;
                repeatAfter(listed);
            }
            return listed;
        });
    }

    /** Any thread may call. */
    CompletableFuture<Void> end() {
        return loop.submit(() -> {
            request.setLeaves(true);
            return isListed ? attend(FAREWELL_TIMEOUT) : Futures.done();
        });
    }

    private void repeatAfter(CompletableFuture<Void> last) {
        last.whenComplete((_, _) -> loop.schedule(isListed ? INTERVAL : INTERVAL_UNTIL_LISTED, () -> {
            if (!request.getLeaves()) {
                repeatAfter(attend(TIMEOUT));
            }
        }));
    }

    private CompletableFuture<Void> attend(Duration timeout) {
        return controllers.call(RoutingMethods.ATTEND, request.build(), timeout).thenAccept(response -> {
            isListed = true;
            rpc.introduce(response.getOtherNodes());
            listener.accept(response);
            request.setCatalogVersion(response.getCatalogVersion())
                    .clearShunnedTabletIds()
                    .addAllShunnedTabletIds(response.getShunnedTabletIdsList());
        });
    }
}
