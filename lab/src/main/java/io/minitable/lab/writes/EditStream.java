package io.minitable.lab.writes;

import io.minitable.core.Micros;
import io.minitable.workload.crawl.Crawl;
import io.minitable.workload.history.Event;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * One session's edits, in the workload's mix. Sessions have separate pages, so the table's final rows do not depend on
 * timing, and PostgreSQL meets no deadlock.
 */
final class EditStream {
    private static final int ABSENT = -1;
    private static final long FETCHED_AT = Micros.of(Instant.parse("2027-01-01T00:00:00Z"));

    private final Crawl crawl;
    private final int session;
    private final int sessions;
    private final int firstPages;
    private final RandomGenerator random;

    /** For each page that was ever written, its part of the fingerprint. */
    private int[] versions;

    private int pages;

    EditStream(Crawl crawl, long seed, int session, int sessions, int firstPages) {
        this.crawl = crawl;
        this.session = session;
        this.sessions = sessions;
        this.firstPages = firstPages;
        this.random = new SplittableRandom(seed + session);
        this.versions = new int[firstPages];
    }

    /** Inserts until the first pages are all there, and churns from then on. */
    List<Edit> next(int count) {
        Set<Integer> touched = new HashSet<>();
        List<Edit> edits = new ArrayList<>(count);
        while (edits.size() < count) {
            int dice = pages < firstPages ? 0 : random.nextInt(100);
            int page = dice < 30 ? newPage() : existingPage(touched);
            touched.add(page);
            edits.add(edit(page, dice));
        }
        return edits;
    }

    /** Churns from the start, for servers that keep no rows. */
    void skipFirstPages() {
        pages = firstPages;
    }

    /** That of a page which has been written. */
    String anyUrl() {
        return site(random.nextInt(pages)).url();
    }

    private Crawl.Site site(int page) {
        return crawl.site((long) page * sessions + session);
    }

    private int newPage() {
        if (pages == versions.length) {
            versions = Arrays.copyOf(versions, pages + pages / 2 + 1);
        }
        return pages++;
    }

    private int existingPage(Set<Integer> touched) {
        int page;
        do {
            page = random.nextBoolean() ? (int) Crawl.zipf(firstPages, random) : random.nextInt(pages);
        } while (touched.contains(page));
        return page;
    }

    private Edit edit(int page, int dice) {
        Crawl.Site site = site(page);
        if (dice >= 85) {
            versions[page] = ABSENT;
            return new Edit.Delete(site.url());
        }
        Event.Page fetched = Crawl.fetch(site, FETCHED_AT + random.nextInt(Integer.MAX_VALUE), random);
        boolean whole = dice < 74;
        if (whole || versions[page] != ABSENT) {
            versions[page] = (int) (fetched.version() % Fingerprint.MODULUS);
        }
        return whole
                ? new Edit.Put(site.url(), Crawl.row(site.url(), fetched, random))
                : new Edit.Update(site.url(), fetched);
    }

    Fingerprint expected() {
        IntSummaryStatistics present = Arrays.stream(versions, 0, pages)
                .filter(version -> version != ABSENT)
                .summaryStatistics();
        return new Fingerprint(present.getCount(), present.getSum());
    }
}
