package io.minitable.rpc;

import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Settings;
import io.minitable.protocol.NodeRef;
import java.util.random.RandomGenerator;

/** The parts of an environment that are plain values, and so the same in a real process and a simulated one. */
public abstract class AbstractEnvironment implements Environment {
    private final NodeRef self;
    private final Settings settings;
    private final MeterRegistry meters;
    private final RandomGenerator random;

    protected AbstractEnvironment(NodeRef self, Settings settings, MeterRegistry meters, RandomGenerator random) {
        this.self = self;
        this.settings = settings;
        this.meters = meters;
        this.random = random;
    }

    @Override
    public final NodeRef self() {
        return self;
    }

    @Override
    public final Settings settings() {
        return settings;
    }

    @Override
    public final MeterRegistry meters() {
        return meters;
    }

    @Override
    public final RandomGenerator random() {
        return random;
    }
}
