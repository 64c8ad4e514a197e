/**
 * The main job as load: a crawl table that churns while analysts refresh dashboards on its samples. Load is open loop,
 * and latency counts from when a request was due. All that comes back goes into a history for the checker.
 *
 * <p>Start at {@link Workload}, which takes a {@link Plan} through its phases. {@link Churn} decides the writes, and a
 * {@link Crawler} sends them. {@link Analysts} decide the reads, and a {@link SampleReader} sends them.
 * {@link CorpusWorkload} has the same phases for the tables and panels of a folder.
 */
@NullMarked
package io.minitable.workload.run;

import org.jspecify.annotations.NullMarked;
