package io.minitable.rpc.methods;

import io.minitable.protocol.CommitRequest;
import io.minitable.protocol.CommitResponse;
import io.minitable.protocol.Empty;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.PinLease;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.Stage;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweepResponse;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.VersionRequest;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Method;
import io.minitable.rpc.Urgency;
import java.time.Duration;

/** What clients ask of a tablet's leader. */
public final class TabletMethods {
    public static final Method<WriteRequest, WriteResponse> WRITE = Method.live(
                    "tablet.write", WriteRequest.parser(), WriteResponse.parser())
            .forClients()
            .withUrgency(TabletMethods::urgencyOf);
    public static final Method<GetRequest, GetResponse> GET = Method.live(
                    "tablet.get", GetRequest.parser(), GetResponse.parser())
            .forClients()
            .withUrgency(_ -> Urgency.OVERTAKING);
    public static final Method<VersionRequest, TabletVersion> VERSION = Method.live(
                    "tablet.version", VersionRequest.parser(), TabletVersion.parser())
            .forClients()
            .withUrgency(request -> request.getCompleteTo() == 0 ? Urgency.SOME : Urgency.HIGH);
    public static final Method<ScanRequest, ScanResponse> SCAN = Method.bulk(
                    "tablet.scan", ScanRequest.parser(), ScanResponse.parser())
            .forClients();

    public static final Method<SweepRequest, SweepResponse> SWEEP = Method.bulk(
                    "tablet.sweep", SweepRequest.parser(), SweepResponse.parser())
            .forClients();

    public static final Method<CommitRequest, CommitResponse> COMMIT = Method.live(
                    "tablet.commit", CommitRequest.parser(), CommitResponse.parser())
            .forClients();

    public static final Method<PinRequest, PinResponse> PIN =
            Method.live("tablet.pin", PinRequest.parser(), PinResponse.parser());
    public static final Method<PinLease, Empty> PIN_LEASE =
            Method.live("tablet.pin_lease", PinLease.parser(), Empty.parser());

    /** How long a replica keeps a pin that is not renewed. */
    public static final Duration LEASE_TIME = Duration.ofSeconds(30);

    /** The hint of the 53000 by which a server says that it has no room for a pin, and is not just busy. */
    public static final String NO_ROOM_FOR_PIN =
            "Try again, end idle REPEATABLE READ blocks and cursors, or raise tablet.max_pins.";

    private TabletMethods() {}

    /**
     * A commit's first rows take their turn as any write does. Others may be waiting for one that has locks. A stage that comes with its hold
     * is taken or refused at once, since the other parts are being held.
     */
    public static Urgency urgencyOf(WriteRequest write) {
        if (write.hasStage()) {
            Stage stage = write.getStage();
            boolean hasLocks = stage.getHasLocksInTable() || stage.hasLocks();
            return hasLocks || (stage.hasHold() && !stage.getWhole()) ? Urgency.HIGH : Urgency.SOME;
        }
        return write.getAwaited() ? Urgency.SOME : Urgency.NONE;
    }
}
