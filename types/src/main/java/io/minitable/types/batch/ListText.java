package io.minitable.types.batch;

import java.io.Serializable;

/** A list as it travels in a batch. Java can count it and pass it on, but only the engine reads its elements. */
public record ListText(String text) implements Serializable {}
