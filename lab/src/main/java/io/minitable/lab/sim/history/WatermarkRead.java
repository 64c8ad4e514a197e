package io.minitable.lab.sim.history;

import java.util.OptionalLong;

/** The keeper's answer for a table with a ready sample. The age is empty if the gateway called it unknown. */
public record WatermarkRead(long tableId, Interval interval, long watermark, OptionalLong ageMicros, long forcedAt) {}
