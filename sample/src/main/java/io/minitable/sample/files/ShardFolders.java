package io.minitable.sample.files;

import com.google.protobuf.ByteString;
import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.duckdb.Folders;
import io.minitable.protocol.ShardHistoryRecord.Defect;
import io.minitable.sample.replica.ShardFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps a store in {@code shards/ID}, and its record in {@code shards/ID.history} behind a checksum. A store that is
 * set aside becomes {@code aside/NUMBER-KIND-shard-ID}, with a note beside it.
 */
public final class ShardFolders implements ShardFiles {
    private static final Pattern SHARD = Pattern.compile("^(-?\\d+)(?:\\.history|\\.draft)?$");
    private static final Pattern COPY = Pattern.compile("^(\\d+)-(\\w+)-shard-(-?\\d+)$");
    private static final String DAMAGED = "damaged";
    private static final int DAMAGED_COPIES = 2;

    private final Path shards;
    private final Path aside;

    private record Copy(long number, String kind, long shardId) {
        static Copy of(MatchResult name) {
            return new Copy(Long.parseLong(name.group(1)), name.group(2), Long.parseLong(name.group(3)));
        }

        String name() {
            return number + "-" + kind + "-shard-" + shardId;
        }
    }

    public ShardFolders(Path root) {
        this.shards = Folders.create(root.resolve("shards"));
        this.aside = root.resolve("aside");
    }

    /** The store's folder, which may not exist. */
    public Path store(long shardId) {
        return shards.resolve(Long.toString(shardId));
    }

    /** Where a copy of another replica is gathered. */
    public Path draft(long shardId) {
        return shards.resolve(shardId + DurableFiles.DRAFT_SUFFIX);
    }

    private Path record(long shardId) {
        return shards.resolve(shardId + ".history");
    }

    @Override
    public List<Long> shards() {
        return namesIn(shards, SHARD).stream()
                .map(name -> Long.valueOf(name.group(1)))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public Optional<ByteString> history(long shardId) {
        Path file = record(shardId);
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        try {
            return Optional.of(ByteString.copyFrom(Checksummed.unwrap(Files.readAllBytes(file), file)));
        } catch (IOException e) {
            throw MinitableException.ofDisk("reading " + file, e);
        }
    }

    @Override
    public void saveHistory(long shardId, ByteString record) {
        try {
            DurableFiles.replace(record(shardId), Checksummed.wrap(record.toByteArray()));
        } catch (IOException e) {
            throw MinitableException.ofDisk("writing " + record(shardId), e);
        }
    }

    @Override
    public synchronized void setAside(long shardId, Defect defect, String note) {
        if (Files.notExists(store(shardId))) {
            return;
        }
        List<Copy> copies = namesIn(Folders.create(aside), COPY).stream()
                .map(Copy::of)
                .sorted(Comparator.comparingLong(Copy::number))
                .toList();
        Copy copy = new Copy(
                copies.isEmpty() ? 1 : copies.getLast().number + 1,
                switch (defect) {
                    case LOST_HISTORY -> "lost";
                    case DAMAGED -> DAMAGED;
                    default -> "unverified";
                },
                shardId);
        try {
            for (Copy old : displaced(copies, copy)) {
                Folders.delete(aside.resolve(old.name()));
                Files.deleteIfExists(aside.resolve(old.name() + ".txt"));
            }
            DurableFiles.syncEntryOf(aside);
            Files.move(store(shardId), aside.resolve(copy.name()), StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncEntryOf(aside.resolve(copy.name()));
            DurableFiles.replace(aside.resolve(copy.name() + ".txt"), (note + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw MinitableException.ofDisk("setting " + store(shardId) + " aside", e);
        }
    }

    /** The source has the rows of a damaged store, so only the latest are kept. Any other may be the last copy of some. */
    private static List<Copy> displaced(List<Copy> copies, Copy added) {
        return added.kind.equals(DAMAGED)
                ? copies.reversed().stream()
                        .filter(copy -> copy.kind.equals(DAMAGED))
                        .skip(DAMAGED_COPIES - 1)
                        .toList()
                : List.of();
    }

    @Override
    public void delete(long shardId) {
        Folders.delete(draft(shardId));
        Folders.delete(store(shardId));
        Folders.delete(record(shardId));
    }

    private static List<MatchResult> namesIn(Path folder, Pattern pattern) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.flatMap(file ->
                            pattern.matcher(file.getFileName().toString()).results())
                    .toList();
        } catch (IOException e) {
            throw MinitableException.ofDisk("listing " + folder, e);
        }
    }
}
