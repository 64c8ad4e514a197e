package io.minitable.query.execute;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkOffers.Offer;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.tree.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The offered watermarks that will do for one query as they are. After one has gone unconfirmed there are none. */
final class QueryOffers {
    private final Map<Table.Stored, Rate> rates;
    private final List<Long> tableIds;
    private final QueryContext context;
    private @Nullable WatermarkOffers source;

    /** The keeper has not confirmed the offer at which an attempt has read. The next attempt asks it first. */
    @SuppressWarnings("serial")
    static final class Unconfirmed extends MinitableException {
        private Unconfirmed() {
            super(SqlState.UNAVAILABLE, "the watermark keeper has not confirmed its offer", null);
        }
    }

    /** A block's snapshot of the source limits its watermark in other ways, so it gets none. */
    QueryOffers(
            @Nullable WatermarkOffers source,
            Map<Table.Stored, Rate> rates,
            List<Long> tableIds,
            QueryContext context) {
        this.source = context.fixedWatermark().isEmpty() && context.snapshot() == null ? source : null;
        this.rates = rates;
        this.tableIds = tableIds;
        this.context = context;
    }

    Optional<Offer> latest() {
        return Optional.ofNullable(source)
                .flatMap(offers -> offers.latest(tableIds))
                .filter(this::willDo);
    }

    private boolean willDo(Offer offer) {
        ReadSettings settings = context.settings();
        return offer.watermark()
                        >= Math.max(
                                settings.minWatermark().orElse(0),
                                context.seen().highest())
                && !Freshness.now(offer.reading(), offer.watermark(), settings).isStale()
                && rates.entrySet().stream()
                        .allMatch(read -> WatermarkChoice.isReady(
                                offer.reading(),
                                read.getKey().id(),
                                new Sample(read.getKey().by(), read.getValue())));
    }

    /** Blocks for the keeper's word. Fails with {@link Unconfirmed}, and runs {@code onRefusal} first if the keeper did answer. */
    WatermarkReading confirm(Offer offer, Runnable onRefusal) {
        try {
            Optional<WatermarkReading> reading = context.cancellation().await(offer.confirmation());
            if (reading.isPresent()) {
                return reading.get();
            }
            onRefusal.run();
        } catch (MinitableException unanswered) {
            context.cancellation().check();
        }
        source = null;
        throw new Unconfirmed();
    }
}
