package io.minitable.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ClockState;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeDescription;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownFieldsTest {
    @Test
    void anUnknownFieldIsRefusedAtAnyDepth() {
        TabletCommand.Builder command = TabletCommand.newBuilder();
        command.addWritesBuilder().addMutationsBuilder().setKey(ByteString.copyFromUtf8("sound"));
        command.addWritesBuilder().addMutationsBuilder().setUnknownFields(field(900));

        assertRefused(command.build(), "field 900 of Mutation");
    }

    @Test
    void anUnknownEnumValueIsRefusedAloneAndInAList() {
        assertRefused(Mutation.newBuilder().setKindValue(77).build(), "value 77 of Kind");
        assertRefused(
                NodeDescription.newBuilder()
                        .addRoles(NodeRole.TABLET)
                        .addRolesValue(77)
                        .build(),
                "value 77 of NodeRole");
    }

    @Test
    void aFieldThatAnEarlierReleaseStoredPasses() throws IOException {
        ClockState stored =
                ClockState.newBuilder().setEpoch(3).setUnknownFields(field(5)).build();

        assertThat(KnownFields.parse(ClockState.parser(), stored.toByteString()))
                .isEqualTo(stored);
    }

    /** Each line has a message or an enum, and the numbers that releases gave out in it. */
    @Test
    void noReleasedNumberIsRemovedWithoutBeingReserved() throws IOException, ReflectiveOperationException {
        for (String line : Files.readAllLines(Path.of("src/test/resources/released-numbers.txt"))) {
            List<String> words = List.of(line.split(" "));
            Object type = Class.forName("io.minitable.protocol." + words.getFirst())
                    .getMethod("getDescriptor")
                    .invoke(null);

            assertThat(words.stream().skip(1).map(Integer::valueOf))
                    .as(words.getFirst())
                    .allMatch(number -> isKnown(type, number));
        }
    }

    private static boolean isKnown(Object type, int number) {
        return switch (type) {
            case Descriptor message -> message.findFieldByNumber(number) != null || message.isReservedNumber(number);
            case EnumDescriptor values -> values.findValueByNumber(number) != null || values.isReservedNumber(number);
            default -> false;
        };
    }

    private static UnknownFieldSet field(int number) {
        return UnknownFieldSet.newBuilder().mergeVarintField(number, 1).build();
    }

    private static void assertRefused(Message message, String cause) {
        assertThatThrownBy(() -> KnownFields.parse(message.getParserForType(), message.toByteString()))
                .hasMessageContaining(cause)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        error -> assertThat(error.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    }
}
