package io.minitable.acceptance.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.minitable.acceptance.TestCluster;
import io.minitable.core.Build;
import io.minitable.core.ClusterVersion;
import io.minitable.simulation.Patch;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A release that might follow this one, made by patching its sources. It adds one of each thing that a cluster version gates. */
final class NextBuild {
    static final ClusterVersion VERSION = new ClusterVersion(Build.NEWEST.number() + 1);

    /** What a tablet server prints when it stores a tablet in the new format. */
    static final String NEW_FORMAT_NOTE = "stored in the next format";

    /** The role that the controllers' new command makes. */
    static final String ROLE = "of_the_next_build";

    private static final String GATED = " = 900 [(since) = " + VERSION.number() + "];";

    /** By file: the text after which each new field goes. */
    private static final Map<String, Map<String, String>> FIELDS = Map.of(
            "control_state.proto", Map.of("oneof command {", "string make_role"),
            "tablet_state.proto",
                    Map.of("message TabletCommand {", "bool converts", "message TabletRecord {", "bool converted"));

    private static final List<Patch> PATCHES = List.of(
            // The leader does not ask for the cluster version, so only the field's option holds its command back.
            new Patch(
                    "control.leader.Leader",
                    "absences.review();",
                    "absences.review(); term.log().propose(ControlCommand.newBuilder().setMakeRole(\"" + ROLE
                            + "\"));"),
            new Patch("control.state.ControlState", "case TAKE_OVER ->", """
                    case MAKE_ROLE -> catalog.setRoles(
                            List.of(io.minitable.protocol.SqlRole.newBuilder().setName(command.getMakeRole()).build()));
                    case TAKE_OVER ->"""),
            new Patch("tablet.replica.Proposer", "counted.hold(command);", """
                    counted.hold(command);
                    if (clusterVersion.get().number() >= %d) {
                        command.setFormatVersion(Formats.VERSION + 1).setConverts(true);
                    }""".formatted(VERSION.number())),
            new Patch("tablet.state.Formats", "version != VERSION", "version != VERSION && version != VERSION + 1"),
            new Patch("tablet.state.Tablet", "if (widened) {", """
                    if (command.getConverts() && !record.getConverted()) {
                        record = record.toBuilder().setFormatVersion(Formats.VERSION + 1).setConverted(true).build();
                        branched = true;
                        System.out.println("%s");
                    }
                    if (widened) {""".formatted(NEW_FORMAT_NOTE)),
            new Patch("sql.function.Builtins", "Bodies.register(REGISTRY);", """
                    Bodies.register(REGISTRY);
                    REGISTRY.since(new ClusterVersion(%d));
                    REGISTRY.define("twice(int8) int8", "(2 * {0})");""".formatted(VERSION.number())));

    private NextBuild() {}

    /** Builds it in the folder, and returns its class path. */
    static String compile(Path folder) throws IOException, InterruptedException {
        Path sources = Files.createDirectory(folder.resolve("sources"));
        Path classes = Files.createDirectory(folder.resolve("classes"));
        generateMessages(folder.resolve("protobuf"), sources);
        for (Patch patch : PATCHES) {
            var _ = patch.write(sources);
        }
        Patch.compile(classes, filesIn(sources, ".java"));
        Path versionFile = classes.resolve("io/minitable/core/version.txt");
        MoreFiles.createParentDirectories(versionFile);
        Files.writeString(versionFile, VERSION + ".0");
        return classes + File.pathSeparator + System.getProperty("java.class.path");
    }

    /** With the compiler that Maven fetched for the real messages. */
    private static void generateMessages(Path definitions, Path sources) throws IOException, InterruptedException {
        TestCluster.copyTree(TestCluster.ROOT.resolve("protocol/src/main/protobuf"), definitions);
        String options = "google/protobuf/descriptor.proto";
        MoreFiles.createParentDirectories(definitions.resolve(options));
        try (InputStream file = ClassLoader.getSystemResourceAsStream(options)) {
            Files.copy(file, definitions.resolve(options));
        }
        Path protoc = filesIn(TestCluster.ROOT.resolve("protocol/target/protobuf-maven-plugin"), ".exe")
                .getFirst();
        List<String> command =
                new ArrayList<>(List.of(protoc.toString(), "--proto_path=" + definitions, "--java_out=" + sources));
        for (var file : FIELDS.entrySet()) {
            Path path = definitions.resolve(file.getKey());
            for (var field : file.getValue().entrySet()) {
                Files.writeString(
                        path,
                        Files.readString(path).replace(field.getKey(), field.getKey() + field.getValue() + GATED));
            }
            command.add(file.getKey());
        }
        assertThat(new ProcessBuilder(command)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start()
                        .waitFor())
                .isZero();
    }

    private static List<Path> filesIn(Path folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }
}
