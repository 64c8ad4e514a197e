package io.minitable.tablet.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.Key;
import io.minitable.core.RowValue;
import io.minitable.protocol.Mutation;
import io.minitable.tablet.api.StoredRow;
import org.jspecify.annotations.Nullable;

/** What the kinds of mutation have in common. */
public final class Mutations {
    private Mutations() {}

    /** Whether it leaves no row. */
    public static boolean removes(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.DELETE || mutation.getKind() == Mutation.Kind.ERASE;
    }

    /** Whether it may leave a row that it has written. The others remove one, or only test and lock it. */
    public static boolean storesValue(Mutation mutation) {
        return !removes(mutation) && mutation.getKind() != Mutation.Kind.CHECK;
    }

    static boolean restores(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.RESTORE;
    }

    /** Whether its value is merged into the stored one. */
    public static boolean isPatch(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.UPDATE || mutation.getKind() == Mutation.Kind.UPSERT;
    }

    /** The row that it leaves, given that its condition holds. */
    static @Nullable StoredRow rowAfter(Mutation mutation, Key key, long timestamp, @Nullable StoredRow before) {
        ByteString value = isPatch(mutation) && before != null
                ? RowValue.merge(UnsafeByteOperations.unsafeWrap(before.value()), mutation.getValue())
                : mutation.getValue();
        long committed = restores(mutation) ? mutation.getIfCommitTimestamp() : timestamp;
        return removes(mutation) ? null : new StoredRow(key, committed, value.toByteArray());
    }

    /** Whether it does the same whatever is stored. */
    static boolean isBlind(Mutation mutation) {
        return restores(mutation)
                || ((mutation.getKind() == Mutation.Kind.PUT || mutation.getKind() == Mutation.Kind.ERASE)
                        && mutation.getIfCommitTimestamp() == 0);
    }
}
