package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.KnownIncrements;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether an increment needs one backup's files. Every method blocks, and may be repeated.
 *
 * <p>An increment leaves a <em>claim</em> at each backup whose parts it may use: a file that says where the increment is. As this is
 * kept with the files, it also protects an increment that another cluster took, or that the controllers have forgotten.
 *
 * <p>A claim that leads nowhere proves nothing. Its increment may have been renamed, or have had increments of its own, which
 * before 0.5 claimed only their nearest base. And a base that was copied lacks the claims that came later. So the manifests of the
 * neighbouring locations are read too. An increment's share may also not be
 * mounted, or a folder above it renamed. So a <em>firm</em> claim holds until its increment has ended it. Release 0.4 ends none, so
 * one that it may have left behind lapses if other files are seen where it leads, unless the controllers remember its increment.
 */
record Claims(Function<String, Archive> archives, BackupFiles base) {
    private static final int MAX_CLAIM_BYTES = 16 << 10;
    private static final int MANIFESTS_AT_ONCE = 4;
    private static final String ENDED = ".ended";
    private static final String FIRM = ".firm";
    private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

    void add(BackupFiles increment) {
        base.archive().createFolder(folder());
        boolean _ = base.archive()
                .create(
                        claimOf(increment),
                        ByteString.copyFromUtf8(RelativeLocation.of(increment.location(), base.location())));
    }

    void makeFirm(BackupFiles increment) {
        if (base.archive().exists(claimOf(increment))) {
            boolean _ = base.archive().create(claimOf(increment) + FIRM, ByteString.EMPTY);
        }
    }

    /** Says that the increment is going for good, unless it may be only a copy. Its claim stays, as copies of it may be left. */
    void end(BackupFiles increment) {
        if (claimant(HexFormat.of().toHexDigits(increment.id()))
                .filter(original -> original.location().equals(increment.location())
                        || !(original.isBegun() || isOutOfSight(original)))
                .isPresent()) {
            boolean _ = base.archive().create(claimOf(increment) + ENDED, ByteString.EMPTY);
        }
    }

    private String claimOf(BackupFiles increment) {
        return folder() + "/" + HexFormat.of().toHexDigits(increment.id());
    }

    /** Fails with 2BP01 if an increment, running or finished, needs the base. */
    void requireNone(KnownIncrements known) {
        List<BackupFiles> claimants = base.archive().list(folder()).stream()
                .filter(ID.asMatchPredicate())
                .flatMap(name -> claimant(name).stream())
                .toList();
        claimants.stream()
                .filter(BackupFiles::isBegun)
                .map(BackupFiles::location)
                .findFirst()
                .or(() -> incrementAmong(neighbours(claimants), named -> named.getId() == base.id(), claimants))
                .ifPresent(this::refuseFor);
        for (BackupFiles claimant : claimants) {
            if (holds(claimant, known)) {
                throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                        "the backup at \"%s\" may be the base of one at \"%s\", which was never dropped, and may be moved or not mounted"
                                .formatted(base.location(), claimant.location()),
                        "If that one is gone for good, call drop_backup on its location, or delete the file %s/%s."
                                .formatted(base.location(), claimOf(claimant)));
            }
        }
        // One that was copied with its base needs only that copy.
        incrementAmong(cousins(claimants), base::is, claimants).ifPresent(this::refuseFor);
    }

    private void refuseFor(String increment) {
        throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                "the backup at \"%s\" is the base of the one at \"%s\"".formatted(base.location(), increment),
                "Drop that one first.");
    }

    private boolean holds(BackupFiles claimant, KnownIncrements known) {
        // Its drop may not have found the base.
        return known.getDroppedList().stream().noneMatch(claimant::is)
                && isOpen(claimant)
                && (known.getKeptIdsList().contains(claimant.id())
                        || base.archive().exists(claimOf(claimant) + FIRM)
                        || isOutOfSight(claimant));
    }

    private boolean isOpen(BackupFiles claimant) {
        return !base.archive().exists(claimOf(claimant) + ENDED);
    }

    private boolean isOutOfSight(BackupFiles claimant) {
        return claimant.archive().mayBeUnmounted()
                || ask(parentOf(claimant), parent -> !parent.isPresent()).orElse(false);
    }

    private static String parentOf(BackupFiles backup) {
        return RelativeLocation.resolve("..", backup.location());
    }

    void delete() {
        base.archive().deleteFolder(folder());
    }

    private Optional<BackupFiles> claimant(String name) {
        return base.archive()
                .read(folder() + "/" + name, MAX_CLAIM_BYTES)
                .map(claim -> RelativeLocation.resolve(claim.toStringUtf8(), base.location()))
                .map(location ->
                        new BackupFiles(archives.apply(location), location, HexFormat.fromHexDigitsToLong(name)));
    }

    private Stream<String> neighbours(List<BackupFiles> claimants) {
        return Stream.concat(Stream.of(base), claimants.stream())
                .map(Claims::parentOf)
                .distinct()
                .flatMap(this::locationsIn);
    }

    private Optional<String> incrementAmong(
            Stream<String> locations, Predicate<BackupRef> isBase, List<BackupFiles> claimants) {
        return locations
                .gather(Gatherers.mapConcurrent(
                        MANIFESTS_AT_ONCE,
                        location -> Optional.of(location).filter(_ -> buildsOnBase(location, isBase, claimants))))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** The places so many folders below one. */
    private record Level(String top, int depth) {}

    /** A copy of an increment finds the base from any place that is as deep in the folder that has them both. */
    private Stream<String> cousins(List<BackupFiles> claimants) {
        return claimants.stream()
                .map(BackupFiles::location)
                // That folder may be above all that are allowed, so those on the way to it are searched too.
                .flatMap(location -> IntStream.rangeClosed(2, RelativeLocation.stepsUp(base.location(), location))
                        .mapToObj(steps -> new Level(RelativeLocation.resolve("../".repeat(steps), location), steps)))
                .distinct()
                .flatMap(this::backupsAt);
    }

    /** Folders so far off may be anybody's, so one that cannot be listed holds nothing. */
    private Stream<String> backupsAt(Level level) {
        try {
            List<String> folders = archives.apply(level.top()).folders();
            if (level.depth() == 0) {
                return Stream.of(level.top()).filter(_ -> folders.stream().anyMatch(Claims::isOfParts));
            }
            return folders.stream()
                    .filter(name -> !isOfParts(name))
                    .flatMap(name ->
                            backupsAt(new Level(RelativeLocation.resolve(name, level.top()), level.depth() - 1)));
        } catch (MinitableException unlisted) {
            return Stream.empty();
        }
    }

    private static boolean isOfParts(String folder) {
        return folder.startsWith(BackupFiles.PARTS);
    }

    private Stream<String> locationsIn(String parent) {
        return ask(parent, Archive::folders).orElse(List.of()).stream()
                .map(name -> RelativeLocation.resolve(name, parent));
    }

    /** No answer if the parent is above all places where backups may be. */
    private <T> Optional<T> ask(String parent, Function<Archive, T> question) {
        try {
            return Optional.of(question.apply(archives.apply(parent)));
        } catch (MinitableException failure) {
            if (!isNoLocation(failure)) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** A backup with a damaged manifest cannot be restored, and so needs nothing. */
    private boolean buildsOnBase(String location, Predicate<BackupRef> isBase, List<BackupFiles> claimants) {
        try {
            return new BackupFiles(archives.apply(location), location, 0).namesAsBase(isBase);
        } catch (MinitableException failure) {
            if (!isNoLocation(failure) && !failure.is(SqlState.DATA_CORRUPTED) && mayBeIncrement(location, claimants)) {
                throw failure;
            }
            return false;
        }
    }

    /** Judges without the manifest. A backup that left no claim can build on the base only through one whose claim is open. */
    private boolean mayBeIncrement(String location, List<BackupFiles> claimants) {
        boolean anyOpen = claimants.stream().anyMatch(this::isOpen);
        try {
            List<String> folders = archives.apply(location).folders();
            return anyOpen
                    ? folders.stream().anyMatch(Claims::isOfParts)
                    : claimants.stream().map(BackupFiles::folder).anyMatch(folders::contains);
        } catch (MinitableException unlisted) {
            return anyOpen;
        }
    }

    private static boolean isNoLocation(MinitableException failure) {
        return failure.is(SqlState.INSUFFICIENT_PRIVILEGE) || failure.is(SqlState.INVALID_PARAMETER_VALUE);
    }

    private String folder() {
        return "increments-" + HexFormat.of().toHexDigits(base.id());
    }
}
