/**
 * The log that all the groups of a host share.
 *
 * <p>It is a run of numbered segment files of checksummed records. A <em>position</em> is a segment's number and an
 * offset in one long, and only rises. One write and one sync serve every record that came while the last was under
 * way. A group's commands stay on the heap only until they are needed no more, and are read back for a replica that
 * lags. A segment is deleted only after the records that make it needless are synced.
 *
 * <p>A record that fails its checksum is a <em>hole</em>. The records after it are kept, and so is a copy of its file.
 */
@NullMarked
package io.minitable.replication.log;

import org.jspecify.annotations.NullMarked;
