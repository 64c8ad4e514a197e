package io.minitable.client;

/**
 * Stands for a set of staged keys, each in the part that took it. A key that is missing or added changes it, and so does one that a
 * late copy of a request has staged again after its part had lapsed.
 */
record Tally(long keys, long sum) {
    static final Tally NONE = new Tally(0, 0);

    Tally plus(long moreKeys, long hashSum, long partMadeAt) {
        return new Tally(keys + moreKeys, sum + hashSum + moreKeys * partMadeAt);
    }
}
