package io.minitable.core;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;

/**
 * Kinds of failure that the system reports. Java, RocksDB and DuckDB drop its number and keep only its words, which are in the
 * language of the process, so the words are asked of the system too.
 */
public enum SystemError {
    /** ENOSPC and EDQUOT. */
    FULL_DISK(28, 122),

    /** ENOENT. */
    MISSING(2),

    /** ENOMEM, EACCES, ENFILE and EMFILE: they say nothing of what a file holds. */
    DENIED(12, 13, 23, 24);

    @SuppressWarnings("ImmutableEnumChecker") // It cannot be modified.
    private final List<String> wordings;

    SystemError(int... numbers) {
        wordings = Arrays.stream(numbers).mapToObj(SystemError::wording).toList();
    }

    public List<String> wordings() {
        return wordings;
    }

    /** Whether the failure, or a cause of it, is of this kind. */
    public boolean caused(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (wordings.stream().anyMatch(String.valueOf(cause.getMessage())::contains)) {
                return true;
            }
        }
        return false;
    }

    @SuppressWarnings("restricted")
    private static String wording(int number) {
        Linker linker = Linker.nativeLinker();
        MethodHandle strerror = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("strerror"),
                FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
        try {
            MemorySegment text = ((MemorySegment) strerror.invokeExact(number)).reinterpret(Long.MAX_VALUE);
            int length = 0;
            while (text.get(ValueLayout.JAVA_BYTE, length) != 0) {
                length++;
            }
            return new String(
                    text.asSlice(0, length).toArray(ValueLayout.JAVA_BYTE),
                    Charset.forName(System.getProperty("native.encoding")));
        } catch (Throwable e) {
            throw new IllegalStateException("Could not ask for the words of error " + number, e);
        }
    }
}
