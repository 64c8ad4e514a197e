package io.minitable.tablet.state;

import com.google.common.hash.Hashing;
import io.minitable.protocol.Recollection;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreCursor;
import java.util.ArrayList;
import java.util.List;

/** What destroyed replicas had seen, until the controllers have heard it. Each is durable no later than its replica's end. */
public final class StoredRecollections {
    private StoredRecollections() {}

    public static void add(Store store, Recollection recollection) {
        store.write(batch -> batch.put(Space.STATE, key(recollection), recollection.toByteArray()));
    }

    public static void remove(Store store, Recollection recollection) {
        store.write(batch -> batch.delete(Space.STATE, key(recollection)));
    }

    public static List<Recollection> load(Store store) {
        List<Recollection> all = new ArrayList<>();
        try (StoreCursor cursor = store.cursor(StateKeys.RECOLLECTIONS)) {
            for (; cursor.valid(); cursor.next()) {
                all.add(Formats.parse(Recollection.parser(), cursor.value()));
            }
        }
        return all;
    }

    private static byte[] key(Recollection recollection) {
        return StateKeys.recollection(Hashing.farmHashFingerprint64()
                .hashBytes(recollection.toByteArray())
                .asLong());
    }
}
