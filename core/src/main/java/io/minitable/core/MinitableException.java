package io.minitable.core;

import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** An error that a user may see: it has a SQLSTATE, names its cause, and may say what to do. */
public class MinitableException extends RuntimeException {
    private static final int QUOTED_CHARACTERS = 200;

    private final SqlState state;
    private final @Nullable String hint;

    public MinitableException(SqlState state, String message) {
        this(state, message, null, null);
    }

    public MinitableException(SqlState state, String message, @Nullable String hint) {
        this(state, message, hint, null);
    }

    public MinitableException(SqlState state, String message, @Nullable String hint, @Nullable Throwable cause) {
        super(message, cause);
        this.state = state;
        this.hint = hint;
    }

    /** Unwraps the failure of a future. Anything that is not already one of ours is an internal error. */
    public static MinitableException from(Throwable failure) {
        return switch (failure) {
            case MinitableException known -> known;
            case CompletionException _, ExecutionException _
            when failure.getCause() != null -> from(failure.getCause());
            default -> new MinitableException(SqlState.INTERNAL_ERROR, failure.toString(), null, failure);
        };
    }

    /** A failure to use a file, which is 53100 if the disk is full. */
    public static MinitableException ofDisk(String action, IOException failure) {
        SqlState state = comesFromFullDisk(failure) ? SqlState.DISK_FULL : SqlState.IO_ERROR;
        return new MinitableException(state, action + ": " + failure.getMessage(), null, failure);
    }

    public static boolean comesFromFullDisk(Throwable failure) {
        return SystemError.FULL_DISK.caused(failure);
    }

    /** A value for a message, in quotes. Of a long one, only the start. */
    public static String quote(String text) {
        boolean fits = text.length() <= QUOTED_CHARACTERS;
        return '"' + (fits ? text : text.substring(0, QUOTED_CHARACTERS) + "...") + '"';
    }

    public SqlState state() {
        return state;
    }

    public boolean is(SqlState candidate) {
        return state.equals(candidate);
    }

    public @Nullable String hint() {
        return hint;
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
