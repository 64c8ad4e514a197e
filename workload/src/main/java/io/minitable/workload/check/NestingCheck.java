package io.minitable.workload.check;

import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Coverage;
import io.minitable.workload.history.Event.Keys;
import io.minitable.workload.history.Event.Listing;
import io.minitable.workload.history.Event.Seen;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Promise 3, second half: at one watermark, a smaller sample is just the part of a larger one of its kind under its rate. */
final class NestingCheck {
    private NestingCheck() {}

    private record View(long watermark, boolean bySite, Keys keys) {}

    static void check(Collection<Listing> listings, Verdict verdict) {
        listings.stream()
                .sorted(Comparator.comparing(
                        listing -> new BigDecimal(listing.stamp().percent())))
                .collect(Collectors.groupingBy(
                        listing -> new View(listing.stamp().watermark(), listing.bySite(), listing.keys())))
                .values()
                .forEach(sameView -> checkNeighbours(sameView, verdict));
    }

    private static void checkNeighbours(List<Listing> byRate, Verdict verdict) {
        for (int i = 1; i < byRate.size(); i++) {
            Listing smaller = byRate.get(i - 1);
            Predicate<String> inSmaller = Coverage.sample(smaller.stamp().percent(), smaller.bySite());
            Set<Seen> expected = byRate.get(i).rows().stream()
                    .filter(row -> inSmaller.test(row.key()))
                    .collect(Collectors.toSet());
            if (!expected.equals(Set.copyOf(smaller.rows()))) {
                verdict.report(
                        Fault.SAMPLES_NOT_NESTED,
                        "%s and %s",
                        smaller.stamp(),
                        byRate.get(i).stamp());
            }
            verdict.count("pairs of nested samples", 1);
        }
    }
}
