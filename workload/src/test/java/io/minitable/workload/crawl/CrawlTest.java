package io.minitable.workload.crawl;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.workload.history.Event.Keys;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class CrawlTest {
    @Property(tries = 50)
    void everyPageLiesAmongTheKeysOfItsPart(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 100_000) int rows,
            @ForAll @IntRange(min = 1, max = 100) int parts) {
        Crawl crawl = new Crawl(seed, rows, parts, false);

        for (int number = 0; number < 1_000; number++) {
            Keys own = crawl.ranges(number % parts, 1).getFirst();
            assertThat(crawl.site(number).url())
                    .isGreaterThanOrEqualTo(own.from())
                    .isLessThan(own.to().isEmpty() ? "~" : own.to());
        }
    }

    @Test
    void onePartOfAScatteredCrawlHasPagesInEveryRange() {
        Crawl crawl = new Crawl(1, 100_000, 10, true);
        List<String> cuts = crawl.splitKeys(50);

        assertThat(LongStream.range(0, 1_000)
                        .map(index -> Collections.binarySearch(
                                cuts, crawl.site(10 * index + 3).url()))
                        .distinct())
                .hasSize(50);
    }

    @Test
    void splitKeysCutThePagesEvenlyAlthoughHostsAreUneven() {
        Crawl crawl = new Crawl(1, 100_000);
        List<String> cuts = crawl.splitKeys(50);
        List<Crawl.Site> sites =
                LongStream.range(0, 100_000).mapToObj(crawl::site).toList();

        Map<Integer, Long> byRange = sites.stream()
                .collect(Collectors.groupingBy(
                        site -> Collections.binarySearch(cuts, site.url()), Collectors.counting()));
        Map<String, Long> byHost =
                sites.stream().collect(Collectors.groupingBy(Crawl.Site::host, Collectors.counting()));

        assertThat(byRange.values()).hasSize(50).allMatch(pages -> pages > 1_800 && pages < 2_200);
        assertThat(Collections.max(byHost.values())).isGreaterThan(10_000);
    }
}
