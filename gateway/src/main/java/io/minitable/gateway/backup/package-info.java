/**
 * Runs the cluster's backup jobs. The controllers keep each job's small record, and the tablet servers move the rows and
 * touch the files. Any gateway can carry a job on from its record, so none depends on a session or on one gateway.
 *
 * <p>A backup reads one snapshot of the source, with the catalog of that moment. A restore fills tables under names of
 * their own, and one change to the catalog then gives them their real names, their samples, the views and the roles. So
 * whenever it stops, no table has a real name and only a part of its rows.
 */
package io.minitable.gateway.backup;
