package io.minitable.query.execute;

import io.minitable.core.Rate;
import io.minitable.query.fetch.Cancellation;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.BoundQuery;
import java.util.List;

/** The real {@link AutomaticRate} on {@link LocalTables}, for a user who may not read the source. */
record LocalAutomaticRate(LocalTables tables, List<Rate> rates) implements AutomaticRate.Reads {
    static final Rate MAX_ERROR = Rate.parse("5%");

    /** The caller closes the answer. */
    Answer answer(String sql) {
        BoundQuery query = tables.bind(sql);
        ReadSettings defaults = ReadSettings.DEFAULTS;
        var settings = new ReadSettings(
                ReadSettings.Auto.STAND_IN,
                defaults.maxStaleness(),
                false,
                defaults.minWatermark(),
                defaults.readAt(),
                false,
                new ReadSettings.Auto(MAX_ERROR, rates.getLast()));
        var context =
                new QueryContext(settings, null, null, new SeenWatermark(), Requester.UNKNOWN, new Cancellation());
        return new AutomaticRate(
                        this,
                        new RateChoices(),
                        query,
                        QueryShape.of(query.relation()).shape(),
                        rates,
                        context)
                .answer();
    }

    @Override
    public List<Rate> ready(List<Rate> declared) {
        return declared;
    }

    @Override
    public Answer sample(BoundQuery query, QueryContext context) {
        return tables.open(query, context.settings());
    }

    @Override
    public boolean isNarrow(QueryContext context) {
        throw new AssertionError("a user with a ceiling never asks the source");
    }

    @Override
    public Answer source() {
        throw new AssertionError("a user with a ceiling never reads the source");
    }
}
