package io.minitable.lab.features;

/** The three that are compared. */
enum Side {
    SQL,
    JAVA,
    POSTGRES
}
