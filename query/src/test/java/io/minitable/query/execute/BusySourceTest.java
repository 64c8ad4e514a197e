package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Rate;
import io.minitable.query.fetch.Cancellation;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.BoundQuery;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class BusySourceTest extends OnCrawlTables {
    /** Its tablet servers take a minute to count keys. A read fails with the name of what it would have read. */
    private static final class BusyCluster implements AutomaticRate.Reads {
        @Override
        public List<Long> sampledIds() {
            return List.of();
        }

        @Override
        public List<Rate> ready(List<Rate> rates) {
            return rates;
        }

        @Override
        public Answer sample(PanelQuery query, QueryContext context) {
            throw new UnsupportedOperationException("sample");
        }

        @Override
        public boolean isNarrow(boolean mayLookUp, QueryContext context) {
            context.cancellation().pause(Duration.ofMinutes(1));
            return true;
        }

        @Override
        public void requireScannableToTheEnd() {}

        @Override
        public Answer source() {
            throw new UnsupportedOperationException("source");
        }
    }

    @Test
    void theAutomaticRateTriesASampleInsteadOfWaitingForItsKeysToBeCounted() {
        Rate rate = Rate.parse("10%");
        BoundQuery query = tables.bind("SELECT count(*) FROM docs");
        var settings = new ReadSettings(
                rate,
                Duration.ofSeconds(1),
                false,
                OptionalLong.empty(),
                OptionalLong.empty(),
                false,
                new ReadSettings.Auto(rate, null, false));
        var context =
                new QueryContext(settings, null, null, new SeenWatermark(), Requester.UNKNOWN, new Cancellation());
        var automatic =
                new AutomaticRate(new BusyCluster(), LocalTables.newPanels().recognize(query), List.of(rate), context);

        assertThatThrownBy(automatic::answer).hasMessage("sample");
    }
}
