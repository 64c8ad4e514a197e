/**
 * The rows that the workload and the benchmarks write: the pages of a made-up web, with the proportions of a real
 * crawl. A seed and a size decide every key, so processes need share nothing else.
 */
@NullMarked
package io.minitable.workload.crawl;

import org.jspecify.annotations.NullMarked;
