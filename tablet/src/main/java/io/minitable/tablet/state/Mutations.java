package io.minitable.tablet.state;

import io.minitable.protocol.Mutation;

/** What the kinds of mutation have in common. */
public final class Mutations {
    private Mutations() {}

    /** Whether it leaves no row. */
    public static boolean removes(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.DELETE || mutation.getKind() == Mutation.Kind.ERASE;
    }

    /** Whether its value is merged into the stored one. */
    static boolean isPatch(Mutation mutation) {
        return mutation.getKind() == Mutation.Kind.UPDATE || mutation.getKind() == Mutation.Kind.UPSERT;
    }

    /** Whether it does the same whatever is stored. */
    static boolean isBlind(Mutation mutation) {
        return (mutation.getKind() == Mutation.Kind.PUT || mutation.getKind() == Mutation.Kind.ERASE)
                && mutation.getIfCommitTimestamp() == 0;
    }
}
