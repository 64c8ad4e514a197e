package io.minitable.control.agent;

import io.minitable.protocol.CatalogState;
import io.minitable.protocol.KeptData;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** What a node remembers of its cluster across restarts. Every call blocks. */
public interface NodeMemory {
    long NO_CLUSTER = 0;

    /** How the name of a tablet store that was set aside begins. */
    String DAMAGED_STORE = "store.corrupt";

    static NodeMemory in(Path dataDir) {
        return new FolderMemory(dataDir);
    }

    /** The cluster that the node's data belongs to, or {@link #NO_CLUSTER} for a new data folder. */
    long clusterId() throws IOException;

    /** Returns once the id is durable. */
    void saveClusterId(long clusterId) throws IOException;

    /** The last catalog that was saved, or one of version 0. */
    CatalogState catalog() throws IOException;

    /** Returns once the catalog is durable. */
    void saveCatalog(CatalogState catalog) throws IOException;

    /** The addresses that were last saved, or none. */
    List<String> tabletServers() throws IOException;

    void saveTabletServers(List<String> addresses) throws IOException;

    /** What the node's roles have moved aside, and no operator has removed yet. */
    List<KeptData> setAside() throws IOException;

    /** For the simulator, which keeps it across a node's restarts. */
    final class OnHeap implements NodeMemory {
        private long clusterId = NO_CLUSTER;
        private CatalogState catalog = CatalogState.getDefaultInstance();
        private List<String> tabletServers = List.of();
        private boolean failing;

        public void failSaves(boolean fails) {
            failing = fails;
        }

        public OnHeap copy() {
            OnHeap copy = new OnHeap();
            copy.clusterId = clusterId;
            copy.catalog = catalog;
            copy.tabletServers = tabletServers;
            return copy;
        }

        @Override
        public long clusterId() {
            return clusterId;
        }

        @Override
        public void saveClusterId(long id) {
            clusterId = id;
        }

        @Override
        public CatalogState catalog() {
            return catalog;
        }

        @Override
        public void saveCatalog(CatalogState newer) throws IOException {
            if (failing) {
                throw new IOException("the disk fails");
            }
            catalog = newer;
        }

        @Override
        public List<String> tabletServers() {
            return tabletServers;
        }

        @Override
        public void saveTabletServers(List<String> addresses) {
            tabletServers = addresses;
        }

        @Override
        public List<KeptData> setAside() {
            return List.of();
        }
    }
}
