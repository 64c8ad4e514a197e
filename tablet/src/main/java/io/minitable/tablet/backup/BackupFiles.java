package io.minitable.tablet.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupPart;
import io.minitable.protocol.BackupPlan;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupRef;
import io.minitable.rpc.Rpc;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The files of one backup. Its parts have a folder to themselves, so backups to one location can clash only over the
 * manifest, which the first to finish gets. Every method blocks, and may be repeated.
 */
record BackupFiles(Archive archive, String location, long id) {
    static final String PARTS = "parts-";
    private static final String CLAIMED = "/claimed";
    private static final String FIRST_PLAN = "/pinned";
    private static final String COMPLETE_PLAN = "/written";

    void begin() {
        if (manifest().exists()) {
            throw taken();
        }
        archive.createFolder(folder());
        ByteString text = ByteString.copyFromUtf8("The parts of one Minitable backup.\n");
        boolean _ = archive.create(marker(), text);
        if (archive.create(marker(), text)) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "the store of \"" + location + "\" ignores If-None-Match, so one backup could overwrite another",
                    "Use a store that has conditional writes, or a folder.");
        }
    }

    void write(BackupPart part, ByteString file) {
        if (!create(nameOf(part), file)) {
            // Only an earlier try of the same request can have taken a random name, and nobody saw how that ended.
            var _ = read(part);
        }
    }

    /** Gives the index that counts, which is that of the first server to have finished the range. */
    BackupRange writeIndex(BackupRange range) throws IOException {
        return create(indexName(range), ManifestFormat.encode(range))
                ? range
                : findIndex(range).orElseThrow(this::notBegun);
    }

    /** One gateway makes the plan with the pins. Any that makes the complete one makes the same. */
    void writePlan(BackupPlan plan) {
        boolean _ = create(folder() + (plan.hasPins() ? FIRST_PLAN : COMPLETE_PLAN), ManifestFormat.encode(plan));
    }

    private boolean create(String name, ByteString content) {
        requireBegun();
        boolean isNew = archive.create(name, content);
        // A bucket has no folders, so an upload can end after the backup was discarded.
        if (!isBegun()) {
            discard();
            throw notBegun();
        }
        return isNew;
    }

    /** Fails with 58P02 if another backup has finished here first. */
    void finish(BackupManifest manifest) {
        requireBegun();
        if (!manifest().create(withRelativeBases(manifest))) {
            throw taken();
        }
    }

    /** Spares a finished backup: controllers that went back in time may believe that its job is still running. */
    void discard() {
        if (!manifest().isOwn()) {
            archive.deleteFolder(folder());
        }
    }

    ManifestFile manifest() {
        return new ManifestFile(this);
    }

    /** Whether all its parts and indexes have been stored. */
    boolean isWritten() {
        return archive.exists(folder() + COMPLETE_PLAN);
    }

    /** Whether the location has a finished backup that uses parts of such a one. */
    boolean namesAsBase(Predicate<BackupRef> which) {
        return manifest().exists()
                && manifest().find().stream()
                        .flatMap(found -> withAbsoluteBases(found).getBasesList().stream())
                        .anyMatch(which);
    }

    boolean is(BackupRef backup) {
        return backup.getId() == id && backup.getLocation().equals(location);
    }

    /** Notes which backups it claims. */
    void writeClaimed(List<BackupRef> bases) {
        BackupManifest claimed = BackupManifest.newBuilder().addAllBases(bases).build();
        boolean _ = create(folder() + CLAIMED, ManifestFormat.encode(withRelativeBases(claimed)));
    }

    List<BackupRef> readClaimed() throws IOException {
        return withAbsoluteBases(
                        find(folder() + CLAIMED, BackupManifest.parser()).orElse(BackupManifest.getDefaultInstance()))
                .getBasesList();
    }

    /** With absolute locations, and with ranges whatever its format. */
    BackupManifest readManifest() {
        BackupManifest stored = manifest()
                .find()
                .orElseThrow(() -> SqlState.UNDEFINED_FILE.error(
                        "there is no finished backup at \"" + location + "\"",
                        "A backup that failed, or is still running, has no manifest and cannot be restored."));
        return withAbsoluteBases(FirstFormat.withRanges(stored));
    }

    private BackupManifest withRelativeBases(BackupManifest manifest) {
        return withBases(manifest, base -> RelativeLocation.of(base, location));
    }

    private BackupManifest withAbsoluteBases(BackupManifest manifest) {
        return withBases(manifest, base -> RelativeLocation.resolve(base, location));
    }

    private static BackupManifest withBases(BackupManifest manifest, UnaryOperator<String> respell) {
        BackupManifest.Builder changed = manifest.toBuilder();
        changed.getBasesBuilderList().forEach(base -> base.setLocation(respell.apply(base.getLocation())));
        return changed.build();
    }

    Optional<BackupPlan> findPlan() throws IOException {
        Optional<BackupPlan> complete = find(folder() + COMPLETE_PLAN, BackupPlan.parser());
        return complete.isPresent() ? complete : find(folder() + FIRST_PLAN, BackupPlan.parser());
    }

    Optional<BackupRange> findIndex(BackupRange range) throws IOException {
        return find(indexName(range), BackupRange.parser());
    }

    /** The parts of one of the manifest's ranges. Fails with XX001 unless its index is the one that the manifest sums up. */
    List<BackupPart> partsOf(BackupRange range) throws IOException {
        if (range.getNumber() == 0) {
            return range.getPartsList();
        }
        BackupRange index = findIndex(range).orElseThrow(() -> missing(indexName(range)));
        if (!index.toBuilder().clearParts().build().equals(range)) {
            throw ManifestFormat.damaged(path(indexName(range)) + " does not belong to the manifest");
        }
        return index.getPartsList();
    }

    <M extends MessageLite> Optional<M> find(String name, Parser<M> parser) throws IOException {
        Optional<ByteString> file = archive.read(name, Rpc.MAX_MESSAGE_BYTES);
        return file.isEmpty() ? Optional.empty() : Optional.of(ManifestFormat.decode(file.get(), parser, path(name)));
    }

    /** Fails with XX001 unless the file is just as it was written. */
    ByteString read(BackupPart part) {
        ByteString file = archive.read(nameOf(part), Math.toIntExact(part.getFileBytes() + 1))
                .orElseThrow(() -> missing(nameOf(part)));
        if (!PartFormat.sha256(file).equals(part.getSha256())) {
            throw ManifestFormat.damaged(path(nameOf(part)) + " fails its checksum");
        }
        return file;
    }

    private MinitableException missing(String name) {
        return ManifestFormat.damaged(path(name) + " is missing");
    }

    /** Whether the backup is running or finished. A marker that cannot be read is an error, and not a no. */
    boolean isBegun() {
        return archive.read(marker(), 1).isPresent();
    }

    /** If each server had a folder of its own under one name, the backup would be scattered over them. */
    private void requireBegun() {
        if (!isBegun()) {
            throw notBegun();
        }
    }

    private MinitableException notBegun() {
        return SqlState.UNDEFINED_FILE.error(
                "a tablet server does not see the backup that was begun at \"" + location + "\"",
                "All tablet servers must share the location, and nothing may delete its files.");
    }

    private MinitableException taken() {
        return SqlState.DUPLICATE_FILE.error(
                "there is already a backup at \"" + location + "\"", "Give each backup a location of its own.");
    }

    /** The name of the folder of its parts. */
    String folder() {
        return PARTS + HexFormat.of().toHexDigits(id);
    }

    private String path(String name) {
        return location + "/" + name;
    }

    private String indexName(BackupRange range) {
        return folder() + "/" + range.getNumber() + ".index";
    }

    private String marker() {
        return folder() + "/begun";
    }

    private String nameOf(BackupPart part) {
        return folder() + "/" + HexFormat.of().toHexDigits(part.getId()) + ".zst";
    }
}
