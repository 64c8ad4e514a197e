package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.minitable.core.Settings;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import io.minitable.tablet.storage.Store;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HangWatchTest {
    private final World world = new World(1);
    private final VirtualProcess process = world.start("tablet", Settings.defaults());
    private long fileBytes;
    private final HangWatch watch = new HangWatch(process, Reflection.newProxy(Store.class, (_, _, _) -> fileBytes));

    private Duration hungAfter(int seconds, boolean flushing, long bytesASecond) {
        for (int second = 0; second < seconds; second++) {
            fileBytes += bytesASecond;
            watch.check(flushing, false);
            world.runFor(HangWatch.INTERVAL);
        }
        return watch.hungFor();
    }

    @Test
    void aFlushHangsOnlyIfNoFileGrows() {
        assertThat(hungAfter(100, false, 0)).isZero();
        assertThat(hungAfter(100, true, 1)).isZero();
        assertThat(hungAfter(12, true, 0)).as("a few slow syncs").isZero();
        assertThat(hungAfter(8, true, 0)).isPositive();
        assertThat(watch.readsHang()).isFalse();
        assertThat(hungAfter(1, true, 1)).isZero();
    }

    @Test
    void aReadThatDoesNotReturnIsAHang() {
        process.setMaxWorkTime(Duration.ofDays(1));
        assertThat(hungAfter(10, false, 0)).isPositive();
        assertThat(watch.readsHang()).isTrue();
    }
}
