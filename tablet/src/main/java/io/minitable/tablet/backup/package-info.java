/**
 * A tablet server's share of backups and restores, and the only code that touches their files. A gateway directs the work.
 *
 * <p>A backup is a <em>manifest</em> and a folder of <em>parts</em>, each a compressed run of rows. A file is made once,
 * whole or not at all, and never replaced. The manifest comes last and holds the checksum of every part, and no row is
 * restored from a part before its checksum has held.
 *
 * <p>Every task passes its location through {@link io.minitable.tablet.backup.Locations}, and no message repeats a
 * credential.
 */
package io.minitable.tablet.backup;
