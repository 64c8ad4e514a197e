package io.minitable.rpc;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import io.minitable.core.Build;
import io.minitable.core.LiveSetting;
import io.minitable.core.LiveSettings;
import io.minitable.protocol.CommonFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever the last release lacks has the option {@code since}, or a line in {@code ungated.txt} that says why an upgrade is safe without. */
class VersionGatesTest {
    private final List<FileDescriptor> files = new ArrayList<>();

    /** By message or enum. */
    private final Map<String, List<String>> releasedNumbers;

    VersionGatesTest() throws IOException, ReflectiveOperationException {
        for (File file : new File("../protocol/src/main/protobuf").listFiles()) {
            String name = Files.readString(file.toPath()).replaceFirst("(?s).*java_outer_classname = \"(\\w+).*", "$1");
            files.add((FileDescriptor) Class.forName("io.minitable.protocol." + name)
                    .getMethod("getDescriptor")
                    .invoke(null));
        }
        releasedNumbers = lines("released-numbers").stream()
                .map(line -> List.of(line.replace('$', '.').split(" ")))
                .collect(toMap(List::getFirst, words -> words));
    }

    @Test
    void whatIsNewIsGatedOrExplained() throws IOException {
        List<String> releasedSettings = lines("released-settings");
        Stream<String> settings =
                LiveSettings.all().stream().map(LiveSetting::name).filter(name -> !releasedSettings.contains(name));

        assertThat(lines("ungated")).allMatch(line -> line.matches("\\S+: \\S.*"));
        assertThat(Stream.of(ungatedFields(), newValues(), newOutermostMessages(), settings)
                        .flatMap(names -> names))
                .as(
                        "new and without [(since) = %d], each of which needs its reason in ungated.txt",
                        Build.NEWEST.number())
                .containsExactlyInAnyOrderElementsOf(lines("ungated").stream()
                        .map(line -> line.substring(0, line.indexOf(':')))
                        .toList());
    }

    private Stream<String> ungatedFields() {
        return fields().filter(field -> isAddedTo(field.getContainingType(), field.getNumber()))
                .filter(field -> field.getOptions().getExtension(CommonFile.since) != Build.NEWEST.number())
                .map(VersionGatesTest::nameOf);
    }

    private Stream<String> newValues() {
        return Stream.concat(
                        files.stream().map(FileDescriptor::getEnumTypes),
                        messages().map(Descriptor::getEnumTypes))
                .<EnumDescriptor>flatMap(List::stream)
                .flatMap(type -> type.getValues().stream())
                .filter(value -> isAddedTo(value.getType(), value.getNumber()))
                .map(VersionGatesTest::nameOf);
    }

    /** Those of new methods and files. Any other lies in a field, whose gate is its own. */
    private Stream<String> newOutermostMessages() {
        Set<Descriptor> inFields = fields().filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
                .map(FieldDescriptor::getMessageType)
                .collect(toSet());
        return messages()
                .filter(type -> !inFields.contains(type))
                .map(VersionGatesTest::nameOf)
                .filter(name -> !releasedNumbers.containsKey(name));
    }

    private boolean isAddedTo(GenericDescriptor type, int number) {
        List<String> released = releasedNumbers.get(nameOf(type));
        return released != null && !released.contains(Integer.toString(number));
    }

    private Stream<FieldDescriptor> fields() {
        return messages().flatMap(type -> type.getFields().stream());
    }

    private Stream<Descriptor> messages() {
        return files.stream().flatMap(file -> file.getMessageTypes().stream()).flatMap(VersionGatesTest::withNested);
    }

    private static Stream<Descriptor> withNested(Descriptor type) {
        return Stream.concat(Stream.of(type), type.getNestedTypes().stream().flatMap(VersionGatesTest::withNested));
    }

    private static String nameOf(GenericDescriptor part) {
        return part.getFullName().substring(part.getFile().getPackage().length() + 1);
    }

    private static List<String> lines(String name) throws IOException {
        return Files.readAllLines(Path.of("src/test/resources", name + ".txt"));
    }
}
