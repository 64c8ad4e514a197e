package io.minitable.gateway.session;

import io.minitable.gateway.wire.Frame;
import org.jspecify.annotations.Nullable;

/**
 * The portal that was bound last, until it runs. A query reads as of its Bind. Nearly always its Execute comes next, and it starts then,
 * which no client can tell apart. If anything else comes first, it is started before that.
 */
final class BoundPortal {
    private final Portals portals;
    private final Dispatcher dispatcher;
    private @Nullable String name;

    BoundPortal(Portals portals, Dispatcher dispatcher) {
        this.portals = portals;
        this.dispatcher = dispatcher;
    }

    void note(String bound) {
        name = bound;
    }

    void before(Frame frame) {
        boolean comesBetween = switch (frame.type()) {
            case Frame.FLUSH -> true;
            // These run nothing before they replace the unnamed portal.
            case Frame.PARSE, Frame.BIND, Frame.QUERY -> !"".equals(name);
            default -> false;
        };
        if (comesBetween) {
            start();
        }
    }

    void beforeExecuting(String portal) {
        if (!portal.equals(name)) {
            start();
        }
        name = null;
    }

    void start() {
        if (name != null) {
            portals.find(name).filter(portal -> !portal.hasStarted()).ifPresent(dispatcher::startAhead);
            portals.restAll();
            name = null;
        }
    }
}
