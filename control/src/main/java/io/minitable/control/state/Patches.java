package io.minitable.control.state;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.minitable.protocol.MessagePatch;
import io.minitable.rpc.KnownFields;
import java.util.List;
import java.util.Objects;

/** The difference between two messages of any one type. A catalog in which one table changed gives a patch with only that table. */
public final class Patches {
    private Patches() {}

    public static MessagePatch between(Message before, Message after) {
        MessagePatch.Builder patch = MessagePatch.newBuilder();
        Message.Builder values = after.newBuilderForType();
        for (FieldDescriptor field : after.getDescriptorForType().getFields()) {
            Object old = before.getField(field);
            Object next = after.getField(field);
            if (old.equals(next) && (field.isRepeated() || before.hasField(field) == after.hasField(field))) {
                continue;
            }
            MessagePatch.Edit.Builder edit = patch.addEditsBuilder().setFieldNumber(field.getNumber());
            if (field.isMapField()) {
                // Equal maps may list their entries in different orders.
                values.setField(field, next);
            } else if (field.isRepeated()) {
                values.setField(field, splice((List<?>) old, (List<?>) next, edit));
            } else if (old instanceof Message inner && before.hasField(field) && after.hasField(field)) {
                edit.setInner(between(inner, (Message) next));
            } else if (after.hasField(field)) {
                values.setField(field, next);
            }
        }
        return patch.setValues(values.build().toByteString()).build();
    }

    /** Notes how much the lists share at either end, and returns the new elements in between. */
    private static List<?> splice(List<?> before, List<?> after, MessagePatch.Edit.Builder edit) {
        int first = sharedStart(before, after);
        int last = sharedStart(
                before.subList(first, before.size()).reversed(),
                after.subList(first, after.size()).reversed());
        edit.setKeptFirst(first).setKeptLast(last);
        return after.subList(first, after.size() - last);
    }

    private static int sharedStart(List<?> one, List<?> other) {
        int count = 0;
        while (count < Math.min(one.size(), other.size()) && Objects.equals(one.get(count), other.get(count))) {
            count++;
        }
        return count;
    }

    public static <B extends Message.Builder> B apply(MessagePatch patch, B target)
            throws InvalidProtocolBufferException {
        Message before = target.build();
        Message values = KnownFields.parse(before.getParserForType(), patch.getValues());
        for (MessagePatch.Edit edit : patch.getEditsList()) {
            FieldDescriptor field = fieldOf(edit, before);
            target.clearField(field);
            if (field.isRepeated()) {
                List<?> old = (List<?>) before.getField(field);
                for (List<?> part : List.of(
                        old.subList(0, edit.getKeptFirst()),
                        (List<?>) values.getField(field),
                        old.subList(old.size() - edit.getKeptLast(), old.size()))) {
                    part.forEach(element -> target.addRepeatedField(field, element));
                }
            } else if (edit.hasInner()) {
                target.setField(
                        field,
                        apply(edit.getInner(), ((Message) before.getField(field)).toBuilder())
                                .build());
            } else if (values.hasField(field)) {
                target.setField(field, values.getField(field));
            }
        }
        return target;
    }

    static FieldDescriptor fieldOf(MessagePatch.Edit edit, Message patched) throws InvalidProtocolBufferException {
        FieldDescriptor field = patched.getDescriptorForType().findFieldByNumber(edit.getFieldNumber());
        if (field == null) {
            throw new InvalidProtocolBufferException("a patch of the unknown field " + edit.getFieldNumber());
        }
        return field;
    }
}
