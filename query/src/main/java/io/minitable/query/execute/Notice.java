package io.minitable.query.execute;

/** A remark that comes with an answer. */
public record Notice(boolean isWarning, String message) {}
