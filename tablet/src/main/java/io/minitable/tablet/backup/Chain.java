package io.minitable.tablet.backup;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.KnownIncrements;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A backup among those that it builds on, and those that build on it. Every method blocks, and may be repeated. */
final class Chain {
    private static final Logger LOG = LoggerFactory.getLogger(Chain.class);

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
                        .map(this::open)
                        .orElseThrow(
                                () -> ManifestFormat.damaged("an index names a backup that its manifest does not"));
    }

    /** Claims the backup at the location and all whose parts it uses, until this one is dropped. Gives its manifest. */
    BackupManifest claimBase(String location) {
        BackupManifest manifest = claimBaseLoosely(location);
        tryEach(withItsBases(manifest, location), base -> new Claims(archives, base).makeFirm(own));
        return manifest;
    }

    /** The first step of that, and all that release 0.4 did. Its claims are not yet firm. */
    BackupManifest claimBaseLoosely(String location) {
        BackupFiles base = open(location, open(location, 0).readManifest().getId());
        new Claims(archives, base).add(own);
        // Either this read misses the manifest, or the second look of a deletion finds the claim.
        BackupManifest manifest = base.readManifest();
        if (manifest.getId() != base.id()) {
            throw SqlState.UNDEFINED_FILE.error("the backup at \"" + location + "\" has just been replaced");
        }
        // An earlier base that takes no claim is still held by that of the next in the chain.
        tryEach(manifest.getBasesList(), earlier -> {
            if (earlier.isBegun()) {
                new Claims(archives, earlier).add(own);
            }
        });
        own.writeClaimed(withItsBases(manifest, location));
        return manifest;
    }

    private static List<BackupRef> withItsBases(BackupManifest manifest, String location) {
        return manifest.toBuilder()
                .addBases(BackupRef.newBuilder().setId(manifest.getId()).setLocation(location))
                .getBasesList();
    }

    void delete() {
        delete(KnownIncrements.getDefaultInstance());
    }

    /** Deletes only files that bear this backup's id, and its manifest. Fails with 2BP01 if an increment needs them. */
    void delete(KnownIncrements known) {
        var claims = new Claims(archives, own);
        claims.requireNone(known);
        List<BackupRef> named = basesInManifest();
        boolean hasWarned = own.manifest().delete();
        claims.requireNone(known);
        endClaims(named.isEmpty() ? bases : named);
        discard();
        if (!hasWarned) {
            // An earlier attempt had no room for a warning either, and its delete may still be on its way.
            var _ = own.manifest().warn();
        }
        claims.delete();
        own.archive().removeIfEmpty("");
    }

    /** Ends the claims of a backup that is not finished, and deletes its parts. */
    void discard() {
        if (own.manifest().isOwn()) {
            return;
        }
        try {
            endClaims(own.readClaimed());
        } catch (IOException | MinitableException failure) {
            LOG.warn("The claims of the backup at {} stay: {}", own.location(), failure.getMessage());
        }
        own.discard();
    }

    /** Before 0.5 a backup kept no other note of its claims. None if the manifest is gone, damaged or another's. */
    private List<BackupRef> basesInManifest() {
        try {
            BackupManifest manifest = own.readManifest();
            return manifest.getId() == own.id() ? manifest.getBasesList() : List.of();
        } catch (MinitableException failure) {
            if (!failure.is(SqlState.UNDEFINED_FILE) && !failure.is(SqlState.DATA_CORRUPTED)) {
                throw failure;
            }
            return List.of();
        }
    }

    private void endClaims(List<BackupRef> claimed) {
        tryEach(claimed, base -> new Claims(archives, base).end(own));
    }

    /** A base may be read-only or out of reach, which must not keep the change from the others. */
    private void tryEach(List<BackupRef> claimed, Consumer<BackupFiles> changeClaim) {
        for (BackupRef base : claimed) {
            try {
                changeClaim.accept(open(base));
            } catch (MinitableException failure) {
                LOG.warn(
                        "The backup at {} could not change its claim at {}: {}",
                        own.location(),
                        base.getLocation(),
                        failure.getMessage());
            }
        }
    }

    private BackupFiles open(BackupRef backup) {
        return open(backup.getLocation(), backup.getId());
    }

    private BackupFiles open(String location, long id) {
        return new BackupFiles(archives.apply(location), location, id);
    }
}
