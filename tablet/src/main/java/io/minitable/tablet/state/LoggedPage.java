package io.minitable.tablet.state;

import io.minitable.protocol.ClientRecord;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.Mutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the deletes of one page of a sweep did.
 *
 * @param keys null if the tablet has kept only the count
 */
public record LoggedPage(int deletedRows, ClientRecord.@Nullable Page keys) {
    /** The results are those of {@link WriteResult.Committed}. */
    public static LoggedPage of(KeySpan swept, List<Mutation> deletes, List<Long> results) {
        ClientRecord.Page keys = keysOf(swept, deletes, results);
        return new LoggedPage(deletes.size() - keys.getSparedKeysCount(), keys);
    }

    static ClientRecord.Page keysOf(KeySpan swept, List<Mutation> deletes, List<Long> results) {
        ClientRecord.Page.Builder page = ClientRecord.Page.newBuilder().setKeys(swept);
        for (int i = 0; i < deletes.size(); i++) {
            if (i >= results.size() || results.get(i) <= 0) {
                page.addSparedKeys(deletes.get(i).getKey());
            }
        }
        return page.build();
    }
}
