package io.minitable.client;

import java.util.function.Supplier;

/**
 * Who gives writes through a {@link Table}, and on what terms.
 *
 * @param check throws once a call that blocks for room should give up
 */
record Giver(Supplier<Caller> caller, WriteDeadline deadline, Runnable check) {}
