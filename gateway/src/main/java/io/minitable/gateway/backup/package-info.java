/**
 * Directs backups and restores, in the session that called them. The tablet servers move the rows and touch the files.
 *
 * <p>A backup reads one snapshot of the source, with the catalog of that moment. A restore fills tables under names of
 * their own, and one change to the catalog then gives them their real names, their samples, the views and the roles. So
 * whenever it stops, no table has a real name and only a part of its rows.
 */
package io.minitable.gateway.backup;
