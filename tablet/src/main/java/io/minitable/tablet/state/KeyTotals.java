package io.minitable.tablet.state;

import io.minitable.core.Key;

/** Sums over some locked keys and their {@linkplain PartKeys notes}. Each leaf has its own, so a split adds up leaves and not keys. */
final class KeyTotals {
    int keys;
    int stagedKeys;
    long stagedHashSum;
    long keyBytes;
    long rowBytes;

    /** The share of both sums that is for keys which store a value. */
    long storingBytes;

    /** The sign is 1 to add the key, and -1 to take it away. */
    void count(int sign, Key key, long hash, int note) {
        keys += sign;
        keyBytes += (long) sign * key.bytes().length;
        rowBytes += (long) sign * PartKeys.rowBytesOf(note);
        if (PartKeys.storesValue(note)) {
            storingBytes += (long) sign * (key.bytes().length + PartKeys.rowBytesOf(note));
        }
        if (PartKeys.isStaged(note)) {
            stagedKeys += sign;
            stagedHashSum += sign * hash;
        }
    }

    void add(int sign, KeyTotals others) {
        keys += sign * others.keys;
        stagedKeys += sign * others.stagedKeys;
        stagedHashSum += sign * others.stagedHashSum;
        keyBytes += sign * others.keyBytes;
        rowBytes += sign * others.rowBytes;
        storingBytes += sign * others.storingBytes;
    }
}
