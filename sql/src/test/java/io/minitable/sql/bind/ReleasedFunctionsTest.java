package io.minitable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.ViewDescriptor;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedFunctionsTest {
    @Test
    void oneWithoutATimeOfItsOwnReadsLiteralsAsItsViewDoes() {
        var context =
                new BindContext(new FixedNamespace(List.of(), ZoneOffset.ofHours(-5), Instant.EPOCH), Parameters.NONE);
        ViewDescriptor view = ViewDescriptor.newBuilder()
                .setTimeZone("UTC")
                .setCreatedMicros(1_000_000)
                .build();
        ViewDescriptor function = ViewDescriptor.newBuilder()
                .setFunction(ViewDescriptor.Function.getDefaultInstance())
                .build();
        Relations relations = context.relations();

        assertThat(relations.within(view, () -> relations.within(function, context::literalClock)))
                .isEqualTo(relations.within(view, context::literalClock))
                .isNotEqualTo(context.literalClock());
    }
}
