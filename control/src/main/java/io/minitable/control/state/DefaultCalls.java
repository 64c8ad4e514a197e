package io.minitable.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.minitable.core.SqlState;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.CreateView;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.cluster.Catalog;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Only a gateway can tell whether a new function takes a call in a default. The controllers see to it that it has looked at them all. */
public final class DefaultCalls {
    private DefaultCalls() {}

    /** Of the defaults that have the function's name in their text. */
    public static List<Long> fingerprints(Catalog catalog, ViewDescriptor function) {
        String name = plain(function.getFunction().getName());
        return catalog.tables().stream()
                .flatMap(table -> table.descriptor().getSchema().getColumnsList().stream()
                        .map(ColumnDescriptor::getDefaultSql)
                        .filter(sql -> plain(sql).contains(name))
                        .map(sql -> Hashing.sha256()
                                .hashString(table.id() + " " + sql, UTF_8)
                                .asLong()))
                .toList();
    }

    private static String plain(String text) {
        return text.replace("\"", "").toUpperCase(Locale.ROOT);
    }

    static void requireChecked(CreateView request, Catalog catalog) {
        if (request.hasCheckedDefaults()
                && !Set.copyOf(request.getCheckedDefaults().getFingerprintsList())
                        .containsAll(fingerprints(catalog, request.getView()))) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "a default that may call function " + request.getView().getName()
                            + " was set or restored meanwhile",
                    "Try again.");
        }
    }
}
