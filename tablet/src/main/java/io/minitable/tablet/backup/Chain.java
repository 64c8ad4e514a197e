package io.minitable.tablet.backup;

import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRef;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** A backup among those that it builds on, and those that build on it. Every method blocks, and may be repeated. */
final class Chain {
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

    /** Claims the backup at the location and all whose parts it uses, and gives its manifest. */
    BackupManifest claimBase(String location) throws IOException {
        BackupFiles base = open(location, open(location, 0).readManifest().getId());
        new Claims(archives, base).add(own);
        // Either this read misses the manifest, or the second look of a deletion finds the claim.
        BackupManifest manifest = base.readManifest();
        if (manifest.getId() != base.id()) {
            throw SqlState.UNDEFINED_FILE.error("the backup at \"" + location + "\" has just been replaced");
        }
        manifest.getBasesList().stream()
                .map(earlier -> open(earlier.getLocation(), earlier.getId()))
                .filter(BackupFiles::isBegun)
                .forEach(earlier -> new Claims(archives, earlier).add(own));
        return manifest;
    }

    /** Deletes only files that bear this backup's id, and its manifest. Fails with 2BP01 if an increment needs them. */
    void delete() {
        var claims = new Claims(archives, own);
        claims.requireNone();
        own.deleteManifest();
        claims.requireNone();
        own.discard();
        claims.delete();
        own.archive().removeIfEmpty();
    }

    private BackupFiles open(String location, long id) {
        return new BackupFiles(archives.apply(location), location, id);
    }
}
