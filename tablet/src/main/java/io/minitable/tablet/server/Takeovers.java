package io.minitable.tablet.server;

import io.minitable.protocol.TabletCommand;
import io.minitable.rpc.Loop;
import io.minitable.tablet.replica.Replica;
import io.minitable.tablet.replica.Replicas;

/**
 * Has a new leader feed the samples without waiting for ticks. It needs an entry of its own and the controllers' confirmation, and the
 * watermark stands still until it has both.
 */
public final class Takeovers {
    private final Loop loop;
    private final Replicas replicas;
    private final Ticker ticker;
    private boolean proposesSoon;
    private boolean forwardsSoon;

    public Takeovers(Loop loop, Replicas replicas, Ticker ticker) {
        this.loop = loop;
        this.replicas = replicas;
        this.ticker = ticker;
        replicas.onChange(this::proposeSoon);
    }

    private void proposeSoon() {
        if (!proposesSoon) {
            proposesSoon = true;
            loop.execute(() -> {
                proposesSoon = false;
                replicas.leading().forEach(this::proposeIfNew);
            });
        }
    }

    private void proposeIfNew(Replica replica) {
        if (replica.leading()
                && !replica.isConfirmed()
                && replica.proposer().isIdle()
                && !replica.proposer().mayClose(replicas.time().read().era())
                && !replica.isSealed()
                && !replica.isFrozen()) {
            replica.proposer().command(TabletCommand.newBuilder()).thenRun(this::forwardSoon);
        }
    }

    /** To be called when leaders have been confirmed. */
    public void forwardSoon() {
        if (!forwardsSoon) {
            forwardsSoon = true;
            loop.execute(() -> {
                forwardsSoon = false;
                ticker.announceAgain();
            });
        }
    }
}
