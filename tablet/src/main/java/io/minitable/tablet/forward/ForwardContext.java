package io.minitable.tablet.forward;

import io.micrometer.core.instrument.Counter;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.ClusterClock;
import io.minitable.tablet.api.LocalTablets;

/**
 * What the forwarder's parts share.
 *
 * @param reader reads views of tablets
 * @param messageBytes about the most that one message carries
 */
record ForwardContext(
        Environment environment, ClusterClock clock, LocalTablets tablets, Worker reader, int messageBytes) {

    /** What one kind of message has cost. */
    record Traffic(Counter messages, Counter bytes, Counter failures) {
        void sent(long size) {
            messages.increment();
            bytes.increment((double) size);
        }
    }

    Traffic traffic(String kind) {
        return new Traffic(
                counter("messages", "Messages sent to sample servers", kind),
                counter("bytes", "Size of the rows sent to sample servers", kind),
                counter("failures", "Messages to sample servers that failed", kind));
    }

    Counter counter(String name, String description, String kind) {
        return Counter.builder("minitable.forward." + name)
                .description(description)
                .tag("kind", kind)
                .register(environment.meters());
    }
}
