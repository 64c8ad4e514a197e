package io.minitable.sample.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.SqlState;
import io.minitable.protocol.DictionaryChunk;
import io.minitable.protocol.SavedDictionary;
import io.minitable.vector.block.Dictionaries;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.Memory;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A file for each of a shard's dictionaries, to which a checkpoint appends the new entries as chunks behind a length. */
final class DictionaryFiles {
    private static final int FULL_CHUNK_BYTES = 1 << 20;

    private final Path folder;
    private final Map<Integer, Written> written = new ConcurrentHashMap<>();

    private record Written(int entries, long fileBytes) {}

    DictionaryFiles(Path folder) {
        this.folder = folder;
    }

    Path file(int number) {
        return folder.resolve(number + ".dictionary");
    }

    Dictionaries.Entry load(SavedDictionary saved, Memory memory) throws IOException {
        Path file = file(saved.getNumber());
        var dictionary = new Dictionary(memory);
        try (var in = new DataInputStream(Files.newInputStream(file))) {
            for (long left = saved.getFileBytes(); left > 0; ) {
                int length = in.readInt();
                left -= Integer.BYTES + (long) length;
                if (length < 0 || left < 0) {
                    throw SqlState.DATA_CORRUPTED.error(file + " has a chunk of a false length");
                }
                byte[] chunk = Packed.unpack(in.readNBytes(length), file);
                for (ByteString value : DictionaryChunk.parseFrom(chunk).getValuesList()) {
                    dictionary.add(value.toByteArray(), 0, value.size());
                }
            }
        } catch (IOException | RuntimeException failure) {
            dictionary.free();
            throw failure;
        }
        written.put(saved.getNumber(), new Written(dictionary.size(), saved.getFileBytes()));
        return new Dictionaries.Entry(
                saved.getNumber(), saved.getColumnId(), dictionary, saved.getCurrent(), saved.getValuesCoded());
    }

    /** Makes all the entries that it has now durable, but not the file's name. */
    SavedDictionary save(Dictionaries.Entry entry) throws IOException {
        Written before = written.get(entry.number());
        int size = entry.dictionary().size();
        Written after = before != null && before.entries == size
                ? before
                : append(entry, before == null ? new Written(0, 0) : before, size);
        written.put(entry.number(), after);
        return SavedDictionary.newBuilder()
                .setNumber(entry.number())
                .setColumnId(entry.columnId())
                .setCurrent(entry.current())
                .setValuesCoded(entry.valuesCoded())
                .setFileBytes(after.fileBytes)
                .build();
    }

    private Written append(Dictionaries.Entry entry, Written before, int size) throws IOException {
        try (FileChannel channel = FileChannel.open(file(entry.number()), CREATE, WRITE)) {
            var out = new DataOutputStream(Channels.newOutputStream(channel.position(before.fileBytes)));
            for (int code = before.entries; code < size; ) {
                DictionaryChunk.Builder chunk = DictionaryChunk.newBuilder();
                for (int bytes = 0; code < size && bytes < FULL_CHUNK_BYTES; code++) {
                    chunk.addValues(
                            UnsafeByteOperations.unsafeWrap(entry.dictionary().get(code)));
                    bytes += entry.dictionary().length(code);
                }
                byte[] packed = Packed.pack(chunk.build());
                out.writeInt(packed.length);
                out.write(packed);
            }
            channel.force(true);
            return new Written(size, channel.position());
        }
    }

    /** Deletes the files of dictionaries that have been freed, except these. */
    void deleteGarbage(List<Dictionaries.Entry> inUse, Set<Path> needed) throws IOException {
        for (int number : List.copyOf(written.keySet())) {
            if (!needed.contains(file(number)) && inUse.stream().noneMatch(entry -> entry.number() == number)) {
                Files.deleteIfExists(file(number));
                written.remove(number);
            }
        }
    }
}
