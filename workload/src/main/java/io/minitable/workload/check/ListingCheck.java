package io.minitable.workload.check;

import io.minitable.workload.check.Verdict.Fault;
import io.minitable.workload.history.Coverage;
import io.minitable.workload.history.Event.Listing;
import io.minitable.workload.history.Event.Seen;
import io.minitable.workload.history.Event.Stamp;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Promises 1 and 2, row by row: a sample holds exactly the source's rows at its watermark that hash under its rate. */
final class ListingCheck {
    private final Model model;
    private final Verdict verdict;

    ListingCheck(Model model, Verdict verdict) {
        this.model = model;
        this.verdict = verdict;
    }

    void check(Listing listing) {
        Stamp stamp = listing.stamp();
        Predicate<String> ofSampledSite = Coverage.sample(stamp.percent(), true);
        model.match(
                listing.keys(),
                listing.bySite() ? history -> ofSampledSite.test(history.key) : Model.inSample(stamp.percent()),
                listing.rows(),
                verdict,
                (history, row) -> judge(stamp, history, row));
        verdict.count("sample listings", 1);
        verdict.count(
                listing.bySite() ? "rows of samples by site" : "sample rows",
                listing.rows().size());
    }

    private void judge(Stamp stamp, KeyHistory history, @Nullable Seen row) {
        int due = history.stateAt(stamp.watermark());
        if (row == null) {
            if (history.pageIn(due) != null && !history.mayHaveUnknown(true, stamp.end())) {
                verdict.report(Fault.MISSING_ROW, "%s lacks %s", stamp, history.applied.get(due - 1));
            }
        } else if (history.stateOf(row) != due) {
            verdict.report(history.faultOf(history.stateOf(row), due), "%s has %s", stamp, row);
        }
    }
}
