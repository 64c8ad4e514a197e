package io.minitable.control.placement;

/**
 * A server as placement sees it.
 *
 * @param host servers with the same host fail together
 * @param draining an operator wants every replica off it
 * @param slow it answers much later than the others, so it should not lead
 * @param capacityBytes what its disk could hold of tablets, those that it has included, or {@link #UNKNOWN_CAPACITY}
 */
public record Server(long id, String host, Liveness liveness, boolean draining, boolean slow, Room room, long capacityBytes) {
    public static final long UNKNOWN_CAPACITY = 0;

    /** What the controllers make of a server's heartbeats. */
    public enum Liveness {
        UP,
        /** Not heard lately. It may only be restarting, so its replicas stay. */
        SILENT,
        /** Silent for too long, or replaced by a new identity. Its replicas are rebuilt elsewhere. */
        GONE
    }

    /** The free space on a server's disk. */
    public enum Room {
        AMPLE,
        /** Too little for another replica. */
        SCARCE,
        /** So little that it refuses the writes of the tablets that it leads. */
        NONE
    }

    public static Server healthy(long id, String host) {
        return new Server(id, host, Liveness.UP, false, false, Room.AMPLE, UNKNOWN_CAPACITY);
    }

    public boolean up() {
        return liveness == Liveness.UP;
    }

    public boolean takesReplicas() {
        return up() && !draining && room == Room.AMPLE;
    }

    public boolean takesLeaders() {
        return up() && !draining && !slow && room != Room.NONE;
    }

    /** Whether its replicas must go elsewhere. */
    public boolean leaving() {
        return liveness == Liveness.GONE || draining;
    }
}
