package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A store in memory. Like S3 it has no folders, so an upload can end after its folder was deleted. */
final class Bucket {
    final NavigableMap<String, ByteString> objects = new TreeMap<>();
    Runnable duringUpload = () -> {};

    /** Runs before the next delete takes effect. */
    Runnable duringDelete = () -> {};

    BooleanSupplier isFull = () -> false;

    SortedMap<String, ByteString> under(String folder) {
        return objects.subMap(folder + "/", folder + "0");
    }

    Archive at(String location) {
        return new Archive() {
            @Override
            public boolean exists(String name) {
                return objects.containsKey(location + "/" + name);
            }

            @Override
            public Optional<ByteString> read(String name, int maxBytes) {
                return Optional.ofNullable(objects.get(location + "/" + name));
            }

            @Override
            public boolean create(String name, ByteString content) {
                duringUpload.run();
                if (isFull.getAsBoolean()) {
                    throw new SqlState("53100").error("the store is full");
                }
                return objects.putIfAbsent(location + "/" + name, content) == null;
            }

            @Override
            public boolean delete(String name) {
                Runnable once = duringDelete;
                duringDelete = () -> {};
                once.run();
                objects.remove(location + "/" + name);
                return true;
            }

            @Override
            public List<String> list(String folder) {
                return under(location + "/" + folder).keySet().stream()
                        .map(key -> key.substring(key.lastIndexOf('/') + 1))
                        .toList();
            }

            @Override
            public List<String> folders() {
                return under(location).keySet().stream()
                        .map(key -> key.substring(location.length() + 1))
                        .filter(name -> name.contains("/"))
                        .map(name -> name.substring(0, name.indexOf('/')))
                        .distinct()
                        .toList();
            }

            @Override
            public void createFolder(String name) {}

            @Override
            public void deleteFolder(String name) {
                under(location + "/" + name).clear();
            }
        };
    }
}
