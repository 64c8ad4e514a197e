package io.minitable.workload.run;

import io.minitable.core.Rate;
import io.minitable.workload.crawl.Crawl;

/** One of the built-in table's samples: of its rows, or of the sites that {@link Crawl#SITE_COLUMN} names. */
record SampleName(Rate rate, boolean bySite) {

    String creation(String table) {
        return "CALL minitable.create_sample('%s', '%s'%s)".formatted(table, rate, bySite ? ", by => 'site'" : "");
    }

    String clause() {
        return "TABLESAMPLE BERNOULLI (" + Plan.percent(rate) + ")" + (bySite ? " BY (site)" : "");
    }
}
