package io.minitable.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    void valuesHaveUnitsAndWhatNobodyReadsIsKnown() {
        Settings settings = new Settings(Map.of("size", "64MB", "time", "2min", "count", "7", "typo", "on"));

        assertThat(settings.bytes("size", 0)).isEqualTo(64L << 20);
        assertThat(settings.duration("time", Duration.ZERO)).isEqualTo(Duration.ofMinutes(2));
        assertThat(settings.count("count", 0)).isEqualTo(7);
        assertThat(settings.flag("absent", true)).isTrue();
        assertThat(settings.unread()).containsExactly("typo");
    }

    @Test
    void aLiveValueComesFromAlterSystemThenTheCommandLineThenItsDefault() {
        Settings settings = new Settings(Map.of("gateway.max_sessions", "5"));
        List<Integer> heard = new ArrayList<>();
        settings.onChange(LiveSettings.MAX_SESSIONS, heard::add);

        assertThat(settings.alter(
                        Map.of("gateway.max_sessions", "70", "of.a_newer_build", "1", "tablet.max_pins", "auto")))
                .containsExactly(new Settings.Entry("gateway.max_sessions", 70, "70", Settings.Source.ALTER_SYSTEM));
        assertThat(settings.alter(Map.of()))
                .containsExactly(new Settings.Entry("gateway.max_sessions", 5, "5", Settings.Source.COMMAND_LINE));

        assertThat(heard).containsExactly(70, 5);
        assertThat(settings.get(LiveSettings.MAX_PINS)).isEqualTo(20_000);
        assertThat(settings.unread()).isEmpty();
    }

    @Test
    void aBadLiveValueIsRefusedAtTheStartAndEveryDefaultCanBeSet() {
        assertThatThrownBy(() -> new Settings(Map.of("backup.bytes_per_second", "0")))
                .hasMessageContaining("above zero");
        assertThatThrownBy(() -> new Settings(Map.of("gateway.spool_disk", "big")))
                .hasMessageContaining("must be a size");

        assertThat(Settings.defaults().inUse())
                .allSatisfy(entry -> assertThat(
                                LiveSettings.named(entry.name()).orElseThrow().checked(entry.text()))
                        .isEqualTo(entry.text()));
    }

    @Test
    void zeroIsRefusedUnlessItsReaderTakesIt() {
        Settings settings = new Settings(Map.of("tick", "0ms", "pace", "0MB", "threads", "0", "delay", "0us"));

        assertThatThrownBy(() -> settings.duration("tick", Duration.ZERO))
                .hasMessage("setting tick must be above zero");
        assertThatThrownBy(() -> settings.bytes("pace", 1)).hasMessage("setting pace must be above zero");
        assertThatThrownBy(() -> settings.count("threads", 1)).hasMessage("setting threads must be above zero");
        assertThat(settings.orZero().duration("delay", Duration.ofSeconds(1))).isZero();
        assertThat(settings.unread()).isEmpty();
    }

    @Test
    void aValueOfTheWrongKindIsRefusedByName() {
        for (String text : List.of("-1", "1.5", "", "7 apples", "99999999999999999999")) {
            Settings settings = new Settings(Map.of("name", text));

            assertThatThrownBy(() -> settings.count("name", 0)).hasMessageContaining("name must be a whole number");
            assertThatThrownBy(() -> settings.bytes("name", 0)).hasMessageContaining("name must be a size");
            assertThatThrownBy(() -> settings.duration("name", Duration.ZERO))
                    .hasMessageContaining("name must be a time");
        }
    }
}
