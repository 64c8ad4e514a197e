package io.minitable.control.state;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlSnapshot;
import io.minitable.protocol.MessagePatch;
import io.minitable.protocol.Outcome;
import io.minitable.protocol.OutcomePiece;
import io.minitable.rpc.KnownFields;
import java.util.ArrayList;
import java.util.List;

/** Says what entries of the controllers' log would have changed, without the state that they were meant for. It takes them in order. */
public final class EntryReader {
    private final OutcomeChain chain = new OutcomeChain();

    /** The part is a path such as {@code catalog.tables}. */
    public record Change(String part, String value) {}

    public List<Change> read(ByteString entry) throws InvalidProtocolBufferException {
        ControlCommand command = KnownFields.parse(ControlCommand.parser(), entry);
        if (!command.hasOutcome()) {
            return entry.isEmpty() ? List.of() : List.of(new Change("command", text(command)));
        }
        OutcomePiece piece = command.getOutcome();
        if (!piece.getFirst() && piece.getFollowsId() != chain.lastId()) {
            return List.of(new Change("unknown", "the rest of a change that began before this file"));
        }
        Outcome outcome = chain.add(piece).orElse(Outcome.getDefaultInstance());
        List<Change> changes = new ArrayList<>();
        add(outcome.getHead(), ControlSnapshot.getDefaultInstance(), "", changes);
        outcome.getChangesList().forEach(change -> changes.add(new Change("records", text(change))));
        return changes;
    }

    private static void add(MessagePatch patch, Message type, String path, List<Change> changes)
            throws InvalidProtocolBufferException {
        Message values = KnownFields.parse(type.getParserForType(), patch.getValues());
        for (MessagePatch.Edit edit : patch.getEditsList()) {
            FieldDescriptor field = Patches.fieldOf(edit, type);
            String part = path + field.getName();
            String value = text(values.getField(field));
            if (edit.hasInner()) {
                add(edit.getInner(), (Message) type.getField(field), part + ".", changes);
            } else if (field.isRepeated()) {
                changes.add(new Change(
                        part,
                        "the first %d, %s, the last %d".formatted(edit.getKeptFirst(), value, edit.getKeptLast())));
            } else {
                changes.add(new Change(part, value));
            }
        }
    }

    private static String text(Object value) {
        return switch (value) {
            case Message message ->
                "{ "
                        + TextFormat.printer()
                                .emittingSingleLine(true)
                                .escapingNonAscii(false)
                                .printToString(message)
                                .strip()
                        + " }";
            case List<?> list -> list.stream().map(EntryReader::text).collect(joining(", ", "[", "]"));
            default -> value.toString();
        };
    }
}
