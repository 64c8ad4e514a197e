package io.minitable.query.exchange;

import io.minitable.estimate.Variant;
import io.minitable.planner.Gathering;
import io.minitable.planner.Summary;
import io.minitable.protocol.PartitionRequest;
import io.minitable.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the summaries that a read wants of all its groups to and from a request for partitions. */
final class SummaryMessages {
    private SummaryMessages() {}

    static PartitionRequest.Builder encode(@Nullable Gathering gathering) {
        var request = PartitionRequest.newBuilder();
        if (gathering instanceof Gathering.Summarized wanted) {
            request.setInParts(wanted.subsets().size() > 1);
            wanted.summaries().forEach(summary -> request.addSummaries(encode(summary)));
        }
        return request;
    }

    private static PartitionRequest.Summary.Builder encode(Summary summary) {
        var message = PartitionRequest.Summary.newBuilder().setState(summary.state());
        return switch (summary) {
            case Summary.Distinct(var _, int times, Summary.Edge edge) ->
                edge == null
                        ? message.setTimes(times)
                        : message.setTimes(times)
                                .setWindowMicros(edge.windowMicros())
                                .setLeaves(edge.leaves());
            case Summary.Quantile quantile ->
                message.setQuantileKind(quantile.kind().name())
                        .setFraction(quantile.fraction())
                        .setDescending(quantile.descending())
                        .setSampled(quantile.sampled())
                        .setIsInteger(quantile.type().isInteger());
        };
    }

    /** Every state has a summary. */
    static @Nullable Gathering decode(PartitionRequest request) {
        List<Summary> summaries =
                request.getSummariesList().stream().map(SummaryMessages::decode).toList();
        return summaries.isEmpty()
                ? null
                : new Gathering.Summarized(
                        (int) summaries.stream().map(Summary::state).distinct().count(),
                        summaries,
                        request.getInParts() ? Variant.subsets() : List.of(Variant.WHOLE),
                        null);
    }

    private static Summary decode(PartitionRequest.Summary message) {
        return message.getQuantileKind().isEmpty()
                ? new Summary.Distinct(
                        message.getState(),
                        message.getTimes(),
                        message.getWindowMicros() == 0
                                ? null
                                : new Summary.Edge(message.getWindowMicros(), message.getLeaves()))
                : new Summary.Quantile(
                        message.getState(),
                        Summary.Quantile.Kind.valueOf(message.getQuantileKind()),
                        message.getFraction(),
                        message.getDescending(),
                        message.getSampled(),
                        message.getIsInteger() ? SqlType.BIGINT : SqlType.DOUBLE);
    }
}
