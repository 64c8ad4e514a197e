package io.minitable.gateway.wire;

import io.minitable.core.SqlState;
import org.jspecify.annotations.Nullable;

/** Turns frames into messages. A frame's length is sound, so an error here spares the session. */
public final class MessageParser {
    private MessageParser() {}

    public static Message parse(Frame frame) {
        Fields fields = new Fields(frame);
        Message message = switch (frame.type()) {
            case Frame.QUERY -> new Message.Query(fields.string());
            case Frame.PARSE -> new Message.Parse(fields.string(), fields.string(), fields.list(fields::int32));
            case Frame.BIND ->
                new Message.Bind(
                        fields.string(),
                        fields.string(),
                        formats(fields),
                        fields.<byte @Nullable []>list(fields::value),
                        formats(fields));
            case 'D' -> new Message.Describe(target(fields), fields.string());
            case Frame.EXECUTE -> new Message.Execute(fields.string(), fields.int32());
            case 'C' -> new Message.Close(target(fields), fields.string());
            case Frame.FLUSH -> new Message.Flush();
            case Frame.FUNCTION_CALL ->
                throw SqlState.FEATURE_NOT_SUPPORTED.error("fast-path function calls are not supported");
            default -> throw Fields.violation("unexpected message type " + frame.type());
        };
        fields.end();
        return message;
    }

    private static Formats formats(Fields fields) {
        return new Formats(fields.list(() -> isBinary(fields.unsigned16())));
    }

    private static boolean isBinary(int formatCode) {
        if (formatCode > 1) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("unsupported format code: " + formatCode);
        }
        return formatCode == 1;
    }

    private static Message.Target target(Fields fields) {
        return switch (fields.int8()) {
            case 'S' -> Message.Target.STATEMENT;
            case 'P' -> Message.Target.PORTAL;
            default -> throw Fields.violation("a target is either a statement or a portal");
        };
    }
}
