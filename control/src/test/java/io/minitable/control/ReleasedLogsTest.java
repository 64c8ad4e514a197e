package io.minitable.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.control.agent.NodeAgent;
import io.minitable.control.agent.NodeMemory;
import io.minitable.control.group.ControllerProbes;
import io.minitable.control.group.Leadership;
import io.minitable.control.state.ControlState;
import io.minitable.core.Settings;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlSnapshot;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.PluginBytes;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each file in {@code logs} has delimited messages: a state, the state that a release itself reached from there, and the
 * commands between, which its simulator or its tests wrote. The second release gives other ids than the first to what the first's logs make.
 */
class ReleasedLogsTest {
    private record Log(ControlSnapshot start, ControlSnapshot end, List<ControlCommand> commands) {
        static Log read(String name) throws IOException {
            try (InputStream file = new GZIPInputStream(Log.class.getResourceAsStream("/logs/" + name + ".gz"))) {
                Log log = new Log(
                        ControlSnapshot.parseDelimitedFrom(file),
                        // No release had backup jobs.
                        ControlSnapshot.parseDelimitedFrom(file).toBuilder()
                                .addPlugins(PluginBytes.newBuilder().setPlugin("backups"))
                                .build(),
                        new ArrayList<>());
                for (ControlCommand next; (next = ControlCommand.parseDelimitedFrom(file)) != null; ) {
                    log.commands.add(next);
                }
                return log;
            }
        }

        ControlState replay() throws IOException {
            ControlState state = restored(start);
            for (ControlCommand command : commands) {
                var _ = state.apply(command);
            }
            return state;
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"first-1", "first-2"})
    void theFirstReleasesLogGivesTheStateThatItReached(String name) throws IOException {
        Log log = Log.read(name);
        ControlState state = log.replay();

        var _ = state.apply(ControlCommand.newBuilder()
                .setFormatVersion(ControlState.FORMAT_VERSION)
                .setEntropy(1)
                .setRaiseCeilingMicros(0)
                .build());

        assertThat(comparable(state.save()))
                .isEqualTo(comparable(restored(log.end()).save()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"second-1", "second-2", "second-3", "first-then-second"})
    void theSecondReleasesLogGivesTheStateThatItReached(String name) throws IOException {
        Log log = Log.read(name);

        assertThat(log.replay().save()).isEqualTo(log.end());
    }

    static IntStream logsOfTheThirdRelease() {
        return IntStream.rangeClosed(1, 16);
    }

    /** Beside simulated disasters, these have roles, views, recalls of forgotten catalogs, and lists of changes that overflow. */
    @ParameterizedTest
    @MethodSource("logsOfTheThirdRelease")
    void theThirdReleasesLogGivesTheStateThatItReached(int number) throws IOException {
        Log log = Log.read("third-" + number);

        assertThat(log.replay().save()).isEqualTo(log.end());
    }

    static Stream<String> logsWithOneReading() {
        return Stream.concat(
                Stream.of("second-1", "second-2", "second-3"),
                logsOfTheThirdRelease().mapToObj(number -> "third-" + number));
    }

    /** Once from the start, and once after half of the log has been replayed, as an upgraded controller does. */
    @ParameterizedTest
    @MethodSource("logsWithOneReading")
    void storingTheOutcomesOfCommandsGivesTheStateThatRunningThemDoes(String name) throws IOException {
        Log log = Log.read(name);
        ControlState scratch = restored(log.start());
        for (int replayed : List.of(0, log.commands().size() / 2)) {
            ControlState replica =
                    new Log(log.start(), log.end(), log.commands().subList(0, replayed)).replay();
            ControlState draft = replica.newDraft();
            draft.restore(replica.save());

            for (ControlCommand command :
                    log.commands().subList(replayed, log.commands().size())) {
                for (ControlCommand entry : draft.decide(command)) {
                    assertThat(entry.hasOutcome()).isTrue();
                    var _ = replica.apply(entry);
                }
                assertThat(joined(replica, scratch)).isEqualTo(joined(draft, scratch));
            }

            assertThat(joined(replica, scratch).toBuilder().clearLastPieceId().build())
                    .isEqualTo(joined(restored(log.end()), scratch));
        }
    }

    /** Restoring joins neighbouring ranges of keys that have one lineage, which mean the same apart. */
    private static ControlSnapshot joined(ControlState state, ControlState scratch) throws IOException {
        scratch.restore(state.save());
        return scratch.save();
    }

    @Test
    void checkpointsAmongTheFirstReleasesCommandsKeepWhatTheSecondMadeOfThem() throws IOException {
        Log log = Log.read("first-then-second");
        ControlState state = restored(log.start());

        for (ControlCommand command : log.commands()) {
            var _ = state.apply(command);
            state = restored(state.save());
        }

        assertThat(state.save()).isEqualTo(log.end());
    }

    /** The first release had no such fields. They say when the catalog was published, and which tablets stay apart. */
    private static ControlSnapshot comparable(ControlSnapshot state) {
        ControlSnapshot.Builder rest = state.toBuilder();
        rest.getCatalogBuilder().clearNextId();
        rest.getTablesBuilderList().forEach(table -> table.clearPinnedKeys());
        return rest.build();
    }

    private static ControlState restored(ControlSnapshot snapshot) throws IOException {
        VirtualProcess process = new World(1).start("c1", new Settings(Map.of()));
        NodeAgent agent =
                NodeAgent.start(process, List.of("c1"), List.of(NodeRole.CONTROLLER), new NodeMemory.OnHeap());
        ControlState state = new ControlState();
        Plugins.create(new Leadership(process, state, new ControllerProbes(process, agent), agent.clock()))
                .forEach(state::add);
        state.restore(snapshot);
        return state;
    }
}
