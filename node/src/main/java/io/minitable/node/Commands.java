package io.minitable.node;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.rpc.net.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** What all commands share: how arguments are read and how errors are shown. */
public final class Commands {
    private Commands() {}

    public static CommandLine of(Object command) {
        return new CommandLine(command)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setOverwrittenOptionsAllowed(true)
                .registerConverter(Address.class, converter(Address::parse))
                .registerConverter(Rate.class, converter(Rate::parse))
                .setExecutionExceptionHandler((failure, line, _) -> report(failure, line));
    }

    private static <T> CommandLine.ITypeConverter<T> converter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (MinitableException invalid) {
                throw new CommandLine.TypeConversionException(invalid.getMessage());
            }
        };
    }

    /** An error that the user can act on gets a sentence. Only a bug gets a stack trace. */
    private static int report(Exception failure, CommandLine line) {
        MinitableException error = MinitableException.from(failure);
        switch (error.getCause()) {
            case IOException cause
            when error.is(SqlState.INTERNAL_ERROR) -> line.getErr().println("error: " + describe(cause));
            case UncheckedIOException cause -> line.getErr().println("error: " + describe(cause.getCause()));
            case SQLException cause -> line.getErr().println("error: " + cause.getMessage());
            case Throwable cause when error.is(SqlState.INTERNAL_ERROR) -> cause.printStackTrace(line.getErr());
            case null, default -> line.getErr().println("error: " + error.getMessage());
        }
        if (error.hint() != null) {
            line.getErr().println("hint: " + error.hint());
        }
        return 1;
    }

    /** For these, Java's message is only the file's name. */
    private static String describe(@Nullable IOException failure) {
        return switch (failure) {
            case NoSuchFileException file -> file.getFile() + ": no such file or folder";
            case AccessDeniedException file -> file.getFile() + ": permission denied";
            case FileAlreadyExistsException file -> file.getFile() + ": a file of that name is in the way";
            case null, default -> String.valueOf(failure);
        };
    }
}
