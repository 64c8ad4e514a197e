package io.minitable.query.execute;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.client.MinitableClient;
import io.minitable.core.Rate;
import io.minitable.core.Settings;
import io.minitable.estimate.Unsettled;
import io.minitable.planner.JoinedPlan;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SourceReader;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.WatermarkOffers;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.tree.Interrupts;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs queries on a cluster. A gateway has one. A query goes down through these steps, and no step calls back to an earlier one:
 *
 * <ol>
 *   <li>{@link HistoryRead} limits each history that it reads to the times that are whole.
 *   <li>{@link Panels} recognizes it as a repeat, which gives the later steps all that is remembered of it.
 *   <li>{@link SampleChoice} picks samples of rows or by site, if its tables have both.
 *   <li>{@link AutomaticRate} picks the rate, if the session has not.
 *   <li>{@link QueryRun} plans it, takes a turn and a watermark, reads the shards and computes the answer.
 * </ol>
 *
 * <p>The two choices judge by the answer, so they may run the steps below them more than once.
 */
public final class ClusterQueryRunner implements QueryRunner {
    private final Panels panels;
    private final QueryServices services;
    private final HistoryCounts histories;

    /** Starts an engine that spills to the directory. */
    public ClusterQueryRunner(Environment environment, Cluster cluster, MinitableClient client, Path directory) {
        Settings settings = environment.settings();
        MeterRegistry meters = environment.meters();
        var engines = new Engines(directory, environment.memory(), settings, meters);
        var watermarks = new WatermarkReader(environment, cluster);
        var offers = new WatermarkOffers(environment, cluster, watermarks);
        var samples = new SampleFetcher(environment.rpc(), engines.spools(), meters);
        var source = new SourceReader(environment, cluster, client, engines.spools());
        this.panels =
                new Panels(environment.memory().setAside(settings, "gateway.plan_memory", 20), Ticker.systemTicker());
        this.services = new QueryServices(
                cluster,
                watermarks,
                offers,
                samples,
                source,
                new TailFetcher(environment, cluster, client),
                new Admission(
                        settings,
                        meters,
                        threads -> environment
                                .newBackgroundWorker("gateway-dear-query", threads)
                                .asExecutor()),
                engines,
                new ClusterPreparer(
                        cluster,
                        watermarks,
                        offers,
                        new Preparer(meters),
                        settings.orZero().count("gateway.dimension_rows", 3_000_000)),
                new PlanRunner(environment, engines, samples, source, watermarks),
                new VainLookups(),
                QueryRun.Meters.in(meters));
        this.histories = new HistoryCounts(cluster::catalog, this::answer);
        PanelRehearsal.beginIfWorthIt(
                environment, watermarks, this, services.meters().panelTime()::count);
    }

    /** The most that one row of a result may take. */
    public int maxRowBytes() {
        return services.engines().maxRowBytes();
    }

    @Override
    public QueryResult open(BoundQuery bound, QueryContext context) {
        return Interrupts.checking(
                context.cancellation()::check,
                () -> HistoryRead.answer(bound, context, services.cluster()::catalog, histories, this::answer));
    }

    @Override
    public Map<Long, Long> miscountedRows(long historyId, QueryContext context) {
        return histories.miscounted(historyId, context);
    }

    private Answer answer(BoundQuery bound, QueryContext context) {
        PanelQuery query = panels.recognize(bound);
        if (context.settings().sample() == null) {
            return QueryRun.answer(services, query, context);
        }
        return SampleChoice.amongLatest(
                query,
                services.cluster()::catalog,
                () -> offerFor(query, context)
                        .map(offer -> SampleChoice.answer(query, offer, form -> atSomeRate(query, form, context)))
                        .orElseGet(() -> atSomeRate(query, query, context)));
    }

    /** {@code form} is the form of the {@code written} query that samples are asked. */
    private Answer atSomeRate(PanelQuery written, PanelQuery form, QueryContext context) {
        return AutomaticReads.choiceFor(services, written, form, context)
                .map(AutomaticRate::answer)
                .orElseGet(() -> QueryRun.answer(services, form, withoutAuto(context)));
    }

    /** Empty unless the query may read a sample by site. */
    private Optional<SampleChoice.Offer> offerFor(PanelQuery query, QueryContext context) {
        return Optional.ofNullable(context.settings().sample())
                .map(_ -> new SampleChoice.Offer(
                        Origins.storedTables(query.scans()),
                        context.settings(),
                        services.cluster().catalog(),
                        services.preparer().dimensions(context)))
                .filter(offer ->
                        offer.hasSites() && query.scans().stream().allMatch(scan -> scan.samplePercent() == null));
    }

    /** A query that leaves an automatic rate no choice runs as the user's ceiling has it, or else on the source. */
    private static QueryContext withoutAuto(QueryContext context) {
        ReadSettings.Auto auto = context.settings().auto();
        return auto == null ? context : context.at(auto.ceiling());
    }

    @Override
    public BlockSnapshot pin(Relation query, QueryContext context) {
        return services.source().pin(query, context.settings().readAt(), context.cancellation());
    }

    @Override
    public List<String> explain(BoundQuery bound, QueryContext context) {
        return Interrupts.checking(
                context.cancellation()::check,
                () -> HistoryRead.of(bound, context, services.cluster().catalog(), histories)
                        .apply(this::explainKept));
    }

    private List<String> explainKept(BoundQuery bound, QueryContext context) {
        PanelQuery query = panels.recognize(bound);
        return offerFor(query, context)
                .map(offer -> SampleChoice.first(query, offer, form -> explainForm(form, context)))
                .orElseGet(() -> explainForm(query, context));
    }

    private List<String> explainForm(PanelQuery form, QueryContext context) {
        AutomaticRate automatic =
                AutomaticReads.choiceFor(services, form, form, context).orElse(null);
        if (automatic == null) {
            return explainFixed(form.bound(), withoutAuto(context));
        }
        List<String> lines = new ArrayList<>(
                List.of("Automatic rate: this is the last choice, or else the smallest sample. The rows decide."));
        try {
            lines.addAll(explainFixed(form.bound(), context.at(automatic.first().orElse(null))));
        } catch (Unsettled _) {
            lines.addAll(explainFixed(form.bound(), withoutAuto(context)));
        }
        return lines;
    }

    private List<String> explainFixed(BoundQuery bound, QueryContext context) {
        PreparedQuery query = services.preparer().prepareAnew(bound, context, false);
        Map<Table.Stored, Rate> rates = query.origins().rates();
        if (rates.isEmpty()) {
            PreparedQuery narrow = query.within(new ExactQuery(services, bound).cheapKeys(null, context));
            return Explanation.of(
                    query,
                    List.of(),
                    List.of(),
                    new JoinedPlan(narrow.plan(null)),
                    services.cluster().catalog());
        }
        WatermarkReading reading = new WatermarkChoice(services.watermarks(), rates, context).current();
        long watermark = services.expectedWatermark();
        Surveyor surveyor = Surveyor.of(reading, services.plans().memoryFor(context));
        return Explanation.of(
                query,
                surveyor.reads(query).values(),
                surveyor.valueReads(query).values(),
                query.joinedPlan(watermark).orElseGet(() -> new JoinedPlan(query.plan(watermark))),
                reading.catalog());
    }

    @Override
    public void close() {
        services.engines().close();
    }
}
