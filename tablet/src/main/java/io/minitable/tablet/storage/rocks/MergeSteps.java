package io.minitable.tablet.storage.rocks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.rocksdb.LevelMetaData;
import org.rocksdb.SstFileMetaData;

/**
 * Plans the merging of a column family in steps whose inputs fit in the room that there is. RocksDB merges all of level 0 with
 * all of the next level, or nothing. Here its oldest files go to an empty level instead, where they are cut small enough to go
 * on one after another.
 */
final class MergeSteps {
    private static final int PIECES_A_CUT = 8;

    /** A little over what the smallest file takes beside its entries. */
    private static final int METADATA_BYTES = 2 << 10;

    private static final int CROWDED_FILES = 24;
    private static final int MAX_REMEMBERED_CUTS = 100_000;

    /** A cut may give the same file again. */
    private final Set<String> triedCuts = new HashSet<>();

    /**
     * RocksDB adds the files that these overlap in the level that they go to.
     *
     * @param cut describes the files, if they are only cut smaller
     */
    record Step(List<String> files, int toLevel, long fileBytes, Optional<String> cut) {
        /** A file is cut only between its blocks, so small pieces need small blocks. */
        int blockBytes() {
            return Math.clamp(fileBytes, 1, RocksTuning.BLOCK_BYTES);
        }
    }

    /** Files that are merged together, and the keys that they span. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Run(List<String> files, byte[] first, byte[] last, long bytes) {
        static Run of(SstFileMetaData file) {
            return new Run(List.of(file.fileName()), file.smallestKey(), file.largestKey(), file.size());
        }

        boolean overlaps(byte[] from, byte[] through) {
            return Arrays.compareUnsigned(first, through) <= 0 && Arrays.compareUnsigned(from, last) <= 0;
        }

        Run plus(Run other) {
            List<String> both = new ArrayList<>(files);
            both.addAll(other.files);
            return new Run(
                    both,
                    Arrays.compareUnsigned(first, other.first) <= 0 ? first : other.first,
                    Arrays.compareUnsigned(last, other.last) >= 0 ? last : other.last,
                    bytes + other.bytes);
        }
    }

    /**
     * The next step that takes wanted files towards the last level. It writes files of up to {@code fileBytes}.
     *
     * @param deepestFirst gets something there soonest, but takes more steps to get everything there
     */
    Optional<Step> next(
            List<LevelMetaData> tree, Predicate<Run> wanted, boolean deepestFirst, long roomBytes, long fileBytes) {
        List<List<Run>> levels = tree.stream().map(MergeSteps::runs).toList();
        List<Integer> sources = IntStream.range(0, levels.size())
                .filter(level -> level == 0 || nextInUse(levels, level) < levels.size())
                .filter(level -> levels.get(level).stream().anyMatch(wanted))
                .boxed()
                .toList();
        return (deepestFirst ? sources.reversed() : sources)
                .stream()
                        .map(level -> level == 0
                                ? fromLevel0(levels, roomBytes, fileBytes)
                                : fromLevel(levels, level, wanted, roomBytes, fileBytes))
                        .flatMap(Optional::stream)
                        .findFirst()
                        .or(() -> withinLevel0(levels.getFirst(), roomBytes));
    }

    /** Level 0 has its oldest file first. In the others, files that share a key cannot be parted. */
    private static List<Run> runs(LevelMetaData level) {
        List<Run> runs = new ArrayList<>();
        for (SstFileMetaData file : level.files()) {
            Run run = Run.of(file);
            boolean touches =
                    level.level() > 0 && !runs.isEmpty() && runs.getLast().overlaps(run.first(), run.last());
            runs.add(touches ? runs.removeLast().plus(run) : run);
        }
        return level.level() == 0 ? runs.reversed() : runs;
    }

    private static int nextInUse(List<List<Run>> levels, int after) {
        int level = after + 1;
        while (level < levels.size() && levels.get(level).isEmpty()) {
            level++;
        }
        return level;
    }

    private static Optional<Step> fromLevel0(List<List<Run>> levels, long roomBytes, long fileBytes) {
        List<Run> files = levels.getFirst();
        int top = Math.min(nextInUse(levels, 0), levels.size() - 1);
        List<String> merged = firstThatFit(files, levels.get(top), roomBytes);
        return merged.size() == files.size() || top == 1 || levels.get(top).isEmpty()
                ? step(merged, top, fileBytes)
                : step(firstThatFit(files, List.of(), roomBytes), top - 1, fileBytes);
    }

    private Optional<Step> fromLevel(
            List<List<Run>> levels, int level, Predicate<Run> wanted, long roomBytes, long fileBytes) {
        int below = nextInUse(levels, level);
        List<Run> runs = levels.get(level).stream().filter(wanted).toList();
        for (int i = 0; i < runs.size(); i++) {
            List<String> files = firstThatFit(runs.subList(i, runs.size()), levels.get(below), roomBytes);
            if (!files.isEmpty()) {
                return step(files, below, fileBytes);
            }
            Run run = runs.get(i);
            String cut = "%d %d %d %d"
                    .formatted(level, Arrays.hashCode(run.first()), Arrays.hashCode(run.last()), run.bytes() >> 10);
            if (run.bytes() <= roomBytes && !triedCuts.contains(cut)) {
                long entryBytes = isWorthAFineCut(run, levels.get(below), roomBytes)
                        ? Math.max(1, run.bytes() - METADATA_BYTES)
                        : Math.max(run.bytes(), (long) PIECES_A_CUT * RocksTuning.BLOCK_BYTES);
                long pieceBytes = Math.min(fileBytes, Math.ceilDiv(entryBytes, PIECES_A_CUT));
                return Optional.of(new Step(run.files(), level, pieceBytes, Optional.of(cut)));
            }
        }
        return Optional.empty();
    }

    /** Each piece takes room of its own, so pieces of under a block are made only where all can then be merged. */
    private static boolean isWorthAFineCut(Run run, List<Run> below, long roomBytes) {
        List<Run> overlapped = below.stream()
                .filter(other -> other.overlaps(run.first(), run.last()))
                .toList();
        return overlapped.size() > 1
                && overlapped.stream().allMatch(other -> other.bytes() + METADATA_BYTES <= roomBytes);
    }

    void noteTaken(Step step) {
        if (triedCuts.size() > MAX_REMEMBERED_CUTS) {
            triedCuts.clear();
        }
        step.cut().ifPresent(triedCuts::add);
    }

    /** Keeps the small files of deletes from crowding a level 0 whose oldest file cannot leave. */
    private static Optional<Step> withinLevel0(List<Run> files, long roomBytes) {
        List<String> newest = firstThatFit(files.reversed(), List.of(), roomBytes);
        return files.size() >= CROWDED_FILES && newest.size() > 1 ? step(newest, 0, Long.MAX_VALUE) : Optional.empty();
    }

    /** The files of as many runs as fit together with what they overlap below. */
    private static List<String> firstThatFit(List<Run> runs, List<Run> below, long roomBytes) {
        Run taken = null;
        for (Run run : runs) {
            Run more = taken == null ? run : taken.plus(run);
            long belowBytes = below.stream()
                    .filter(other -> other.overlaps(more.first(), more.last()))
                    .mapToLong(Run::bytes)
                    .sum();
            if (more.bytes() + belowBytes > roomBytes) {
                break;
            }
            taken = more;
        }
        return taken == null ? List.of() : taken.files();
    }

    private static Optional<Step> step(List<String> files, int toLevel, long fileBytes) {
        return files.isEmpty() ? Optional.empty() : Optional.of(new Step(files, toLevel, fileBytes, Optional.empty()));
    }
}
