package io.minitable.gateway.backup;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.protocol.NodeDescription;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The share is mounted below the folder of {@code backup.locations}. */
class LastDisksTest {
    private final LastDisks silent = new LastDisks(List.of(NodeDescription.newBuilder()
            .putAllBackupDisks(Map.of("/mnt", "its own", "/mnt/nas", "the share", "/mnt/usb", "a stick"))
            .build()));

    private static Map<String, String> disks(String atTheTop, String atTheMount) {
        return Map.of("/mnt", atTheTop, "/mnt/nas", atTheMount, "/mnt/nas/monday", "");
    }

    @Test
    void serversThatHaveAnotherDiskThereDecideNothing() {
        List<Map<String, String>> agreeing = List.of(disks("one", "another"), disks("two", "another"));

        assertThatThrownBy(() -> silent.requireAmong(agreeing.iterator()))
                .hasMessageContaining("had the share at \"/mnt/nas\"");
    }

    @Test
    void whatIsAboveTheShareDoesNotMatter() {
        List<Map<String, String>> agreeing = List.of(disks("one", "the share"), disks("one", "the share"));

        assertThatNoException().isThrownBy(() -> silent.requireAmong(agreeing.iterator()));
    }

    @Test
    void aShareMayGoBySeveralNames() {
        List<Map<String, String>> agreeing = List.of(disks("one", "a name"), disks("two", "another name"));

        assertThatNoException().isThrownBy(() -> silent.requireAmong(agreeing.iterator()));
    }
}
