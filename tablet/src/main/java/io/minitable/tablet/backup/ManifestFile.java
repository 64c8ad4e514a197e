package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import java.io.IOException;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The manifest at one backup's location. Every method blocks, and may be repeated.
 *
 * <p>It is the one name that a location's backups share, and no store can be relied on to delete a file only if it is unchanged. So a
 * delete that stalls, and is done again by another server, may land on the next backup's manifest. Each delete therefore leaves a
 * <em>warning</em> for as long as it may yet land, and a backup that finds one also writes a <em>spare</em>, which stands in for its manifest.
 */
record ManifestFile(BackupFiles backup) {
    private static final Logger LOG = LoggerFactory.getLogger(ManifestFile.class);
    private static final String NAME = "manifest";
    private static final String SPARE = "manifest.spare";
    private static final String WARNINGS = "deleting";

    private Archive archive() {
        return backup.archive();
    }

    /** Whether the location has any backup's, even a damaged one. */
    boolean exists() {
        return archive().exists(NAME) || (archive().exists(SPARE) && findSpare().isPresent());
    }

    /** Whichever backup's it is, as it is stored. */
    Optional<BackupManifest> find() {
        return read(NAME).or(this::findSpare);
    }

    /** A drop by release 0.4 leaves the spare without its parts. */
    private Optional<BackupManifest> findSpare() {
        return read(SPARE).filter(spare -> new BackupFiles(archive(), backup.location(), spare.getId()).isBegun());
    }

    private Optional<BackupManifest> read(String name) {
        try {
            return backup.find(name, BackupManifest.parser());
        } catch (IOException failure) {
            throw MinitableException.ofDisk("could not read a manifest", failure);
        }
    }

    /** False if the location has another backup's. */
    boolean create(BackupManifest manifest) {
        boolean isThreatened = !archive().list(WARNINGS).isEmpty();
        ByteString content = ManifestFormat.encode(manifest);
        if (findSpare().filter(spare -> spare.getId() != backup.id()).isPresent()
                || (!archive().create(NAME, content) && !names(NAME))) {
            return false;
        }
        if (isThreatened && !archive().create(SPARE, content) && !names(SPARE)) {
            boolean _ = archive().delete(SPARE);
            boolean _ = archive().create(SPARE, content);
        }
        return true;
    }

    private boolean names(String name) {
        return read(name).filter(manifest -> manifest.getId() == backup.id()).isPresent();
    }

    boolean isOwn() {
        return isOwn(NAME) || isOwn(SPARE);
    }

    /** A manifest that is too damaged to name its backup is taken for that of the parts beside it. */
    private boolean isOwn(String name) {
        try {
            return names(name);
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.DATA_CORRUPTED)) {
                throw failure;
            }
            return backup.isWritten();
        }
    }

    /** From now on the backup cannot be restored, or be the base of a new increment. Another backup's manifest stays. False if there was no room for a warning. */
    boolean delete() {
        boolean hasWarnedOfSpare = delete(SPARE);
        boolean hasWarned = delete(NAME);
        archive().removeIfEmpty(WARNINGS);
        return hasWarnedOfSpare && hasWarned;
    }

    private boolean delete(String name) {
        if (!isOwn(name)) {
            return true;
        }
        Optional<String> warning = warn();
        if (!isOwn(name) || archive().delete(name)) {
            warning.ifPresent(archive()::delete);
        }
        return warning.isPresent();
    }

    /** Gives the warning's name, unless it cannot be written. A full store is the best reason to drop a backup. */
    Optional<String> warn() {
        String warning = WARNINGS + "/" + UUID.randomUUID();
        try {
            archive().createFolder(WARNINGS);
            boolean _ = archive().create(warning, ByteString.EMPTY);
            return Optional.of(warning);
        } catch (MinitableException failure) {
            LOG.warn("The next backup cannot be warned of the delete of a manifest: {}", failure.getMessage());
            return Optional.empty();
        }
    }
}
