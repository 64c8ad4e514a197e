package io.minitable.client;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Who gives writes through a {@link Table}, and on what terms.
 *
 * @param check throws once a call that blocks for room should give up
 * @param lockPatience after which a write that waits for a lock fails with {@link KeyLockedException}
 */
record Giver(Supplier<Caller> caller, WriteDeadline deadline, Runnable check, Duration lockPatience) {}
