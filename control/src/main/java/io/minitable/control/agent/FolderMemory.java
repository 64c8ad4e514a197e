package io.minitable.control.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.DurableFiles;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.KeptData;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster's id and the last catalog in files of the data folder. */
final class FolderMemory implements NodeMemory {
    private static final Logger LOG = LoggerFactory.getLogger(FolderMemory.class);
    private static final String ID_CONTENT = "format=1\ncluster=%s\n";
    private static final Pattern EXPECTED_ID = Pattern.compile(ID_CONTENT.formatted("([0-9a-f]{16})"));
    private static final String ASIDE = "aside";
    private static final String NOTE_SUFFIX = ".txt";

    private static final String DAMAGED_STORE_NOTE =
            "a damaged tablet store, from which tablets with no other replica are mended; delete it once every tablet is ready";
    private static final int MAX_LISTED = 100;

    private final Path folder;
    private final Path idFile;
    private final Path serversFile;

    /** Compressed for the sake of the checksum: a damaged catalog must never reach the controllers. */
    private final Path catalogFile;

    FolderMemory(Path folder) {
        this.folder = folder.toAbsolutePath();
        this.idFile = folder.resolve("cluster-id");
        this.serversFile = folder.resolve("tablet-servers-1");
        this.catalogFile = folder.resolve("catalog-1.gz");
    }

    @Override
    public long clusterId() throws IOException {
        if (Files.notExists(idFile)) {
            return NO_CLUSTER;
        }
        Matcher content = EXPECTED_ID.matcher(Files.readString(idFile));
        if (!content.matches()) {
            throw SqlState.DATA_CORRUPTED.error(idFile + " is damaged, or was written by another version of Minitable");
        }
        return HexFormat.fromHexDigitsToLong(content.group(1));
    }

    @Override
    public void saveClusterId(long clusterId) throws IOException {
        DurableFiles.replace(
                idFile,
                ID_CONTENT.formatted(HexFormat.of().toHexDigits(clusterId)).getBytes(UTF_8));
    }

    @Override
    public CatalogState catalog() {
        if (Files.exists(catalogFile)) {
            try (InputStream file = Files.newInputStream(catalogFile)) {
                return CatalogState.parseFrom(new GZIPInputStream(file).readAllBytes());
            } catch (IOException damaged) {
                LOG.warn("{} cannot be read, and will be replaced: {}", catalogFile, damaged.toString());
            }
        }
        return CatalogState.getDefaultInstance();
    }

    @Override
    public void saveCatalog(CatalogState catalog) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream compressed = new GZIPOutputStream(bytes)) {
            catalog.writeTo(compressed);
        }
        for (Path role : entries(folder)) {
            entries(role).stream().filter(FolderMemory::isDamagedStore).forEach(this::keepCatalogIn);
        }
        DurableFiles.replace(catalogFile, bytes.toByteArray());
    }

    /** A damaged address only costs one witness. */
    @Override
    public List<String> tabletServers() {
        try {
            return Files.exists(serversFile) ? Files.readAllLines(serversFile) : List.of();
        } catch (IOException damaged) {
            LOG.warn("{} cannot be read, and will be replaced: {}", serversFile, damaged.toString());
            return List.of();
        }
    }

    @Override
    public void saveTabletServers(List<String> addresses) throws IOException {
        DurableFiles.replace(serversFile, String.join("\n", addresses).getBytes(UTF_8));
    }

    /** A role moves things to a folder {@code aside}, in its own or one below. A note may stand beside each. */
    @Override
    public List<KeptData> setAside() throws IOException {
        List<KeptData> found = new ArrayList<>();
        for (Path role : entries(folder)) {
            addEntries(role.resolve(ASIDE), found);
            for (Path part : entries(role)) {
                addEntries(part.resolve(ASIDE), found);
                if (found.size() < MAX_LISTED && isDamagedStore(part)) {
                    keepCatalogIn(part);
                    found.add(setAside(part.toString(), DAMAGED_STORE_NOTE));
                }
            }
        }
        return found;
    }

    private static boolean isDamagedStore(Path path) {
        return String.valueOf(path.getFileName()).startsWith(DAMAGED_STORE);
    }

    /** So that its rows can be read once it has been moved, or their table is gone. A link takes no room on a full disk. */
    private void keepCatalogIn(Path store) {
        Path kept = store.resolve(catalogFile.getFileName());
        try {
            if (Files.notExists(kept) && Files.exists(catalogFile)) {
                Files.createLink(kept, catalogFile);
            }
        } catch (IOException e) {
            LOG.warn("{} cannot be made: {}", kept, e.toString());
        }
    }

    private static void addEntries(Path aside, List<KeptData> found) throws IOException {
        for (Path entry : entries(aside)) {
            String name = entry.toString();
            if (found.size() < MAX_LISTED
                    && Stream.of(NOTE_SUFFIX, DurableFiles.DRAFT_SUFFIX, DurableFiles.UNLISTED_SUFFIX)
                            .noneMatch(name::endsWith)) {
                Path note = Path.of(name + NOTE_SUFFIX);
                found.add(setAside(
                        name, Files.exists(note) ? Files.readString(note).strip() : ""));
            }
        }
    }

    private static KeptData setAside(String name, String detail) {
        return KeptData.newBuilder()
                .setKind("set aside")
                .setName(name)
                .setDetail(detail)
                .build();
    }

    private static List<Path> entries(Path path) throws IOException {
        if (!Files.isDirectory(path) || !Files.isReadable(path)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(path)) {
            return entries.sorted().toList();
        }
    }
}
