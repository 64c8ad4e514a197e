package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRef;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * A backup among those that it builds on, and those that build on it. Every method blocks, and may be repeated.
 *
 * <p>An increment leaves a <em>claim</em> at its base: a file that says where the increment is. The claim holds for as
 * long as the increment's own folder is there, and a base with a claim that holds is not deleted. As this is kept with the
 * files, it also protects an increment that another cluster took, or that the controllers have forgotten.
 */
final class Chain {
    private static final int MAX_CLAIM_BYTES = 16 << 10;
    private static final Pattern ID = Pattern.compile("[0-9a-f]{16}");

    private final Function<String, Archive> archives;
    private final BackupFiles own;
    private final List<BackupRef> bases;

    Chain(Function<String, Archive> archives, String location, long id, List<BackupRef> bases) {
        this.archives = archives;
        this.own = new BackupFiles(archives.apply(location), location, id);
        this.bases = bases;
    }

    BackupFiles own() {
        return own;
    }

    BackupFiles backup(long id) {
        return id == own.id()
                ? own
                : bases.stream()
                        .filter(base -> base.getId() == id)
                        .findAny()
                        .map(base -> open(base.getLocation(), id))
                        .orElseThrow(
                                () -> ManifestFormat.damaged("an index names a backup that its manifest does not"));
    }

    /** Claims the backup at the location, and gives its manifest. */
    BackupManifest claimBase(String location) throws IOException {
        BackupFiles base = open(location, open(location, 0).readManifest().getId());
        base.archive().createFolder(claims(base));
        boolean _ = base.archive()
                .create(
                        claims(base) + "/" + HexFormat.of().toHexDigits(own.id()),
                        ByteString.copyFromUtf8(RelativeLocation.of(own.location(), location)));
        // Either this read misses the manifest, or the second look of a deletion finds the claim.
        BackupManifest manifest = base.readManifest();
        if (manifest.getId() != base.id()) {
            throw SqlState.UNDEFINED_FILE.error("the backup at \"" + location + "\" has just been replaced");
        }
        return manifest;
    }

    /** Deletes only files that bear this backup's id, and its manifest. Fails with 2BP01 if an increment needs them. */
    void delete() {
        requireUnclaimed();
        own.deleteManifest();
        requireUnclaimed();
        own.discard();
        own.archive().deleteFolder(claims(own));
        own.archive().removeIfEmpty();
    }

    private void requireUnclaimed() {
        for (String name : own.archive().list(claims(own))) {
            Optional<BackupFiles> increment = Optional.of(name)
                    .filter(ID.asMatchPredicate())
                    .flatMap(_ -> own.archive().read(claims(own) + "/" + name, MAX_CLAIM_BYTES))
                    .map(claim -> RelativeLocation.resolve(claim.toStringUtf8(), own.location()))
                    .map(location -> open(location, HexFormat.fromHexDigitsToLong(name)))
                    .filter(BackupFiles::isBegun);
            if (increment.isPresent()) {
                throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                        "the backup at \"%s\" is the base of the one at \"%s\""
                                .formatted(own.location(), increment.get().location()),
                        "Drop that one first.");
            }
        }
    }

    private BackupFiles open(String location, long id) {
        return new BackupFiles(archives.apply(location), location, id);
    }

    private static String claims(BackupFiles base) {
        return "increments-" + HexFormat.of().toHexDigits(base.id());
    }
}
