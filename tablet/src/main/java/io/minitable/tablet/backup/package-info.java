/**
 * A tablet server's share of backups and restores, and the only code that touches their files. A gateway directs the work.
 *
 * <p>A backup's <em>manifest</em> lists <em>ranges</em>, one for each tablet. A range's <em>index</em> lists
 * <em>parts</em>, each a compressed run of rows. Parts lie in <em>layers</em>, as in a log-structured merge tree: a full
 * backup has one, and an increment lists the parts of its <em>base</em> under a new layer of changed rows and tombstones.
 *
 * <p>A file is made once, whole or not at all, and never replaced. The manifest comes last, and no row is restored from a
 * part before its checksum has held.
 *
 * <p>Every task passes its locations through {@link io.minitable.tablet.backup.Locations}, and no message repeats a
 * credential.
 */
package io.minitable.tablet.backup;
