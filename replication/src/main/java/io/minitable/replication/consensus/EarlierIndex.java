package io.minitable.replication.consensus;

/** What a rising index was a while ago. It keeps two notes that are at least so many ticks apart, so the earlier is at least that old. */
final class EarlierIndex {
    private final int ticks;
    private long earlier;
    private long noted;
    private long notedTick;

    EarlierIndex(int ticks) {
        this.ticks = ticks;
    }

    void note(long index, long nowTick) {
        if (nowTick - notedTick >= ticks) {
            earlier = noted;
            noted = index;
            notedTick = nowTick;
        }
    }

    long earlier() {
        return earlier;
    }
}
