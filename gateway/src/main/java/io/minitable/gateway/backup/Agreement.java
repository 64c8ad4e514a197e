package io.minitable.gateway.backup;

import com.google.common.collect.Sets;
import io.minitable.core.MinitableException;
import io.minitable.rpc.NoAnswerException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tablet servers that have said one thing of a file: that it is there, or that it is not. Any number of them may be looking at
 * one machine's own disk, where the share should be mounted. So it holds only once all that answer have said so, and {@link LastDisks} speaks for the others. Any thread may use it.
 */
final class Agreement {
    private final Set<String> agreeing = ConcurrentHashMap.newKeySet();
    private final Set<String> silent = ConcurrentHashMap.newKeySet();

    void add(String server) {
        agreeing.add(server);
    }

    /** A server that is only busy has yet to be heard. */
    void noteFailure(String server, MinitableException failure) {
        if (failure instanceof NoAnswerException) {
            silent.add(server);
        } else {
            silent.remove(server);
        }
    }

    boolean includes(String server) {
        return agreeing.contains(server);
    }

    /** @param down those that need not have been asked */
    boolean isReachedAmong(List<String> servers, Set<String> down) {
        List<String> others =
                servers.stream().filter(server -> !includes(server)).toList();
        return others.size() < servers.size() && Sets.union(silent, down).containsAll(others);
    }
}
