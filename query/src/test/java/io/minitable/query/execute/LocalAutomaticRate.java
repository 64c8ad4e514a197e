package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Rate;
import io.minitable.query.fetch.Cancellation;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.BoundQuery;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link AutomaticRate} on {@link LocalTables}.
 *
 * @param exactRead stands for the source. It is null for a user who may not read that
 */
record LocalAutomaticRate(
        LocalTables tables,
        List<Rate> rates,
        Panels panels,
        @Nullable Supplier<Answer> exactRead) implements AutomaticRate.Reads {
    static final Rate MAX_ERROR = Rate.parse("5%");

    LocalAutomaticRate(LocalTables tables, List<Rate> rates) {
        this(tables, rates, LocalTables.newPanels(), null);
    }

    /** The caller closes the answer. */
    Answer answer(String sql) {
        return answer(sql, false);
    }

    Answer answer(String sql, boolean isBest) {
        BoundQuery query = tables.bind(sql);
        ReadSettings defaults = ReadSettings.DEFAULTS;
        var settings = new ReadSettings(
                ReadSettings.Auto.STAND_IN,
                defaults.maxStaleness(),
                false,
                defaults.minWatermark(),
                defaults.readAt(),
                false,
                new ReadSettings.Auto(MAX_ERROR, exactRead == null ? rates.getLast() : null, isBest));
        var context =
                new QueryContext(settings, null, null, new SeenWatermark(), Requester.UNKNOWN, new Cancellation());
        SampleChoice.Offer offer = tables.offerFor(query, settings);
        PanelQuery panel = panels.recognize(query);
        if (!offer.hasSites()) {
            return new AutomaticRate(this, panel, rates, context).answer();
        }
        return SampleChoice.answer(panel, offer, form -> {
            LocalTables.requireSamples(Origins.storedTables(form.scans()), offer);
            return new AutomaticRate(this, form, rates, context).answer();
        });
    }

    @Override
    public List<Long> sampledIds() {
        return List.of();
    }

    @Override
    public List<Rate> ready(List<Rate> declared) {
        return declared;
    }

    @Override
    public Answer sample(PanelQuery query, QueryContext context) {
        return tables.open(query.bound(), context.settings());
    }

    @Override
    public boolean isNarrow(boolean mayLookUp, QueryContext context) {
        return false;
    }

    @Override
    public void requireScannableToTheEnd() {}

    @Override
    public Answer source() {
        return requireNonNull(exactRead).get();
    }
}
