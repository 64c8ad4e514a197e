package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.StoredRow;
import io.minitable.rpc.Messages;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What some parts say of each key, in key order: the row or tombstone of the highest layer. It holds one file of each layer. */
final class LayeredRows implements Closeable {
    /** A decompressor's window and buffers. */
    static final long LAYER_OVERHEAD_BYTES = 2 << 20;

    private final Function<BackupPart, ByteString> files;
    private final List<Layer> layers;
    private final PriorityQueue<Layer> waiting = new PriorityQueue<>(
            Comparator.<Layer, Key>comparing(layer -> layer.head().key())
                    .thenComparingInt(layer -> -layer.head().part().getLayer()));
    private boolean isStarted;

    /** A row or a tombstone, and the part that has it. */
    record Version(Key key, StoredRow row, BackupPart part) {}

    LayeredRows(List<BackupPart> parts, Function<BackupPart, ByteString> files) {
        this.files = files;
        this.layers = byLayer(parts).stream().map(Layer::new).toList();
    }

    /** The parts that have any of the keys, cut down to them. */
    static List<BackupPart> within(KeyRange keys, List<BackupPart> parts) {
        return parts.stream()
                .flatMap(part -> Messages.range(part.getKeys()).intersection(keys).stream()
                        .map(shared ->
                                part.toBuilder().setKeys(Messages.of(shared)).build()))
                .toList();
    }

    /** The most memory that reading the parts can take. A file takes twice its size while it arrives. */
    static long bytesToRead(List<BackupPart> parts) {
        return largestFileBytes(parts)
                + byLayer(parts).stream()
                        .mapToLong(layer -> LAYER_OVERHEAD_BYTES + largestFileBytes(layer))
                        .sum();
    }

    private static long largestFileBytes(List<BackupPart> parts) {
        return parts.stream().mapToLong(BackupPart::getFileBytes).max().orElse(0);
    }

    /** Indexes list each layer's parts in key order. */
    private static Collection<List<BackupPart>> byLayer(List<BackupPart> parts) {
        return parts.stream()
                .collect(Collectors.groupingBy(BackupPart::getLayer))
                .values();
    }

    /** Null after the last. */
    @Nullable
    Version next() throws IOException {
        if (!isStarted) {
            isStarted = true;
            for (Layer layer : layers) {
                layer.advance();
            }
        }
        Layer top = waiting.poll();
        if (top == null) {
            return null;
        }
        Version decisive = top.head();
        while (!waiting.isEmpty() && waiting.element().head().key().equals(decisive.key())) {
            waiting.remove().advance();
        }
        top.advance();
        return decisive;
    }

    @Override
    public void close() throws IOException {
        for (Layer layer : layers) {
            layer.closeFile();
        }
    }

    private final class Layer {
        /** The first is being read. */
        private final Deque<BackupPart> parts;

        private PartFormat.@Nullable Reader file;
        private KeyRange keys = KeyRange.ALL;
        private @Nullable Version head;

        Layer(List<BackupPart> parts) {
            this.parts = new ArrayDeque<>(parts);
        }

        Version head() {
            return Objects.requireNonNull(head);
        }

        /** Reads its next version and joins those that wait, unless it has no more. */
        void advance() throws IOException {
            while (!parts.isEmpty()) {
                if (file == null) {
                    keys = Messages.range(parts.element().getKeys());
                    file = new PartFormat.Reader(files.apply(parts.element()));
                }
                for (StoredRow row = file.next(); row != null; row = file.next()) {
                    Key key = Key.from(row.getKey());
                    if (keys.contains(key)) {
                        head = new Version(key, row, parts.element());
                        waiting.add(this);
                        return;
                    } else if (key.compareTo(keys.start()) > 0) {
                        break;
                    }
                }
                closeFile();
                parts.remove();
            }
        }

        void closeFile() throws IOException {
            if (file != null) {
                file.close();
                file = null;
            }
        }
    }
}
