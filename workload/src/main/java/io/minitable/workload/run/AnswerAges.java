package io.minitable.workload.run;

import io.minitable.workload.history.Event.Stamp;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Works out how old an answer was when it arrived, without comparing two machines' dates. An answer's watermark plus its
 * stated age is no earlier than the cluster's time when the query was sent, which bounds how far the cluster's clock is
 * ahead of ours. The tightest recent bound is used, so an age is overstated by about the fastest query's duration.
 */
final class AnswerAges {
    private static final long MEMORY_MICROS = 10_000_000;

    // Oldest first, and so tightest first: a bound is dropped once a later one is tighter.
    private final Deque<Bound> bounds = new ArrayDeque<>();

    private record Bound(long learnedAt, long leadMicros) {}

    synchronized long ageMicros(Stamp answer) {
        long statedMicros = answer.ageMillis() * 1_000;
        long lead = answer.watermark() + statedMicros - answer.start();
        while (!bounds.isEmpty() && bounds.getLast().leadMicros >= lead) {
            bounds.removeLast();
        }
        bounds.addLast(new Bound(answer.end(), lead));
        while (bounds.getFirst().learnedAt < answer.end() - MEMORY_MICROS) {
            bounds.removeFirst();
        }
        return Math.max(statedMicros, answer.end() + bounds.getFirst().leadMicros - answer.watermark());
    }
}
