package io.minitable.tablet.api;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.KeyRange;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.CommitId;
import io.minitable.protocol.Lineage;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** A replica on this node that has its data. Its answers hold until the loop's next task. */
public interface LocalTablet {
    long id();

    long tableId();

    /** Shrinks at a split and grows at a merge; the start never changes. */
    KeyRange range();

    /** Whether this replica believes that it leads. That says who should send, never what is true. */
    boolean leading();

    /** Whether it leads, and the controllers have said that its keys have not gone on to other servers without it. */
    boolean isConfirmed();

    /** The tablet's time. Nothing can commit at or below it any more, but for the parts of commits that are held already. */
    long last();

    /** Every captured change at or below this timestamp is in the change log. It is {@link #last}, unless a part may still add one. */
    long settled();

    /**
     * How far the change log is complete from this timestamp on, but for the changes of these commits. It is {@code from} if a part may
     * lie just above that, and it passes {@link #settled} if the parts that hold that back are all at or below {@code from}.
     */
    long settledAfter(long from, Set<CommitId> except);

    record LargeCommit(CommitId id, long timestamp) {}

    /** The commits that have so many captured changes here that they are worth sending ahead, and none of them in the change log yet. */
    List<LargeCommit> largeCommits();

    /** The first of the changes that a committed part has yet to make to these keys in the band, up to about so many bytes. */
    ComingChanges comingChanges(CommitId commit, KeyRange keys, HashBand band, int maxBytes);

    /** The timestamp of the last entry. The time after it, up to {@link #last}, was closed without one. */
    long lastEntry();

    /** Rises with every entry. */
    long appliedIndex();

    /** The history that has led to {@link #last}. */
    Lineage lineage();

    /** The clock by which its timestamps up to {@link #last} have an age. */
    ClockEra era();

    /** The timestamp of the latest entry that this process has applied and that changed a row, or 0. */
    long lastWrite();

    /**
     * The lowest {@code from} that {@link #changes} accepts for the band, or empty if some of the band
     * is not captured. It is at most {@link #last}, and rises as the change log drops its oldest.
     *
     * <p>Leaders capture the bands that the catalog lists for the table, by themselves.
     */
    OptionalLong completeFrom(HashBand band);

    /**
     * The same, for a reader that needs every cell but these. The change log leaves out the cells that no shard wants, so it is of no use
     * to a shard that wants one back until it has that cell again.
     */
    OptionalLong completeFrom(HashBand band, CellSet unneeded);

    /** Changes after this timestamp are in memory; older ones are better read from a view. */
    long tailFrom();

    /**
     * The logged changes to {@code keys} in the band after {@code from}, up to {@code to}. Once they exceed about {@code maxBytes}, they
     * end at an earlier timestamp, or else at a lower key.
     *
     * @param keys within {@link #range}
     * @param from at least {@link #completeFrom}
     * @param to at most {@link #last}. Above {@link #settled}, the changes of parts are missing.
     */
    Changes changes(KeyRange keys, HashBand band, long from, long to, int maxBytes);

    /** The tablet as it is, perhaps in the middle of a commit. It is cheap to take; close it within seconds. */
    TabletView view();
}
