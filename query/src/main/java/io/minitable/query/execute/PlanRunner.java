package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.minitable.core.Sample;
import io.minitable.core.Settings;
import io.minitable.estimate.KeySurvey.Verdict;
import io.minitable.estimate.SourceExtremes;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.query.exchange.Exchange;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.SampleView;
import io.minitable.query.fetch.SourceReader;
import io.minitable.query.gather.Rounds;
import io.minitable.query.gather.StandingResults;
import io.minitable.query.gather.StandingUpkeep;
import io.minitable.rpc.Environment;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.sql.fragment.ConstantFolder;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Relation;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Carries out a prepared query once: its surveys, its reads of shards and tablets, and its final step. Any thread may call. */
final class PlanRunner {
    private final Engines engines;
    private final SampleFetcher samples;
    private final SourceReader source;
    private final StandingResults standing;
    private final Exchange exchange;
    private final PlanReader reader;
    private final ConstantFolder constants = new ConstantFolder();
    private final int twoRoundRows;

    private final SurveyMemory ofPresent = new SurveyMemory(Ticker.systemTicker());

    record Answered(Answer answer, Freshness freshness) {}

    PlanRunner(
            Environment environment,
            Engines engines,
            SampleFetcher samples,
            SourceReader source,
            WatermarkReader watermarks) {
        Settings settings = environment.settings();
        this.engines = engines;
        this.samples = samples;
        this.source = source;
        this.standing = new StandingResults(environment.memory(), settings, environment.meters());
        this.exchange = new Exchange(settings, environment.meters());
        new StandingUpkeep(environment, standing, samples, watermarks).start();
        this.reader = new PlanReader(engines, settings, environment.meters());
        this.twoRoundRows = settings.orZero().count("gateway.two_round_rows", Rounds.DEFAULT_FEW_ROWS);
    }

    /** The query with the bounds that the source's tails and its own surveys give. */
    PreparedQuery survey(PreparedQuery query, SourceExtremes ofSource, SampleView view, QueryContext context) {
        return Surveyor.of(view.reading(), memoryFor(context))
                .inform(
                        query,
                        ofSource,
                        survey -> samples.fetch(survey, view, context.cancellation()),
                        (plan, rows) ->
                                engines.start(context.cancellation(), local -> Surveyor.runOver(plan, local, rows)));
    }

    /** A query of the past learns nothing of the present. One whose rows are saved must not depend on earlier queries. */
    SurveyMemory memoryFor(QueryContext context) {
        ReadSettings.Auto auto = context.settings().auto();
        return context.fixedWatermark().isEmpty() && (auto == null || !auto.isSaved())
                ? ofPresent
                : new SurveyMemory(Ticker.systemTicker());
    }

    /** Gives the execution all that the query reads at the view's watermark. Returns the final query over those reads. */
    Relation read(PreparedQuery query, SampleView view, Execution execution, QueryContext context) {
        return Sides.feedFirstFit(
                        execution,
                        query.joinedPlans(view.watermark()),
                        () -> query.plan(view.watermark()),
                        chosen -> feed(execution, chosen, query, view, context))
                .finalQuery();
    }

    /**
     * Runs the checks of bias and the final query over what {@link #read} has fetched, and then judges the answer's age.
     *
     * @param allowanceMillis see {@link AnswerAge}
     */
    Answered finish(
            PreparedQuery query,
            Relation finalQuery,
            SampleView view,
            long allowanceMillis,
            Execution execution,
            QueryContext context) {
        var age = new AnswerAge(
                view, context.settings(), finalQuery, allowanceMillis, row -> rowOf(row, context.cancellation()));
        var answer = new Answer(
                execution,
                PreparedQuery.withAge(finalQuery, age.assumed()),
                query,
                () -> Surveyor.ofKeys(
                        query,
                        memoryFor(context).keys(),
                        (table, rate) -> view.reading().approximateRows(table.id(), rate),
                        read -> fetchSample(read, view, context.cancellation())),
                context.cancellation());
        return new Answered(answer, answer.certify(age));
    }

    /** The answer to a query that reads no sample, and has no watermark. */
    Answer ofSource(PreparedQuery query, QueryContext context) {
        return engines.start(context.cancellation(), execution -> {
            Plan plan = query.plan(null);
            feed(execution, new JoinedPlan(plan), query, null, context);
            var answer = new Answer(
                    execution,
                    PreparedQuery.withAge(plan.finalQuery(), null),
                    query,
                    () -> Verdict.UNKNOWN,
                    context.cancellation());
            if (execution.usesEngine()
                    || plan.reads().stream()
                            .anyMatch(read -> read instanceof Read.Partial partial
                                    && partial.fragment().aggregated())) {
                answer.computeAhead();
            }
            return answer;
        });
    }

    /** The one row of a query that reads no table. */
    private @Nullable Object[] rowOf(Relation query, Cancellation cancellation) {
        return engines.start(cancellation, local -> Surveyor.run(new Plan(List.of(), query), local))
                .getFirst();
    }

    private void feed(
            Execution execution,
            JoinedPlan plan,
            PreparedQuery query,
            @Nullable SampleView view,
            QueryContext context) {
        ReadSettings settings = context.settings();
        var options = new SourceReader.Options(
                settings.readAt(),
                context.snapshot(),
                settings.allowLargeScans(),
                context.trace(),
                context.namesCheck());
        OptionalLong watermark = view == null ? OptionalLong.empty() : OptionalLong.of(view.watermark());
        try (var reading = source.new Reading(plan.allReads(), watermark, options, context.cancellation())) {
            reader.feed(
                    execution,
                    plan,
                    query,
                    reading,
                    () -> samples.shards(requireNonNull(view), context.cancellation()),
                    read -> fetch(read, query, view, reading, context),
                    context.cancellation());
            reading.requireAsAtWatermark();
        }
    }

    private Feed fetch(
            Read read,
            PreparedQuery query,
            @Nullable SampleView view,
            SourceReader.Reading reading,
            QueryContext context) {
        return switch (read) {
            case Read.Virtual virtual -> query.virtualRows().apply(virtual);
            case Read.Rows rows -> reading.fetch(rows);
            case Read.Partial partial when partial.rate() == null -> reading.fetch(partial);
            case Read.Partial partial -> fetchSample(partial, requireNonNull(view), context.cancellation());
        };
    }

    private Feed fetchSample(Read.Partial read, SampleView view, Cancellation cancellation) {
        Fragment folded = constants.fold(read.fragment(), query -> rowOf(query, cancellation));
        return exchange.fetch(
                read.with(folded),
                view.reading()
                        .approximateRows(
                                read.table().id(), new Sample(read.table().by(), requireNonNull(read.rate()))),
                new Rounds(twoRoundRows, standing, samples.shards(view, cancellation)));
    }
}
