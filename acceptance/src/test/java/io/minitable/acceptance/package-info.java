/**
 * Tests of real processes, through SQL, the Java client and the command line. This package has what they share: a
 * {@link TestCluster} to use or hurt, a {@link RecordedLoad} to run on it, and a {@link Program} for any other
 * process.
 *
 * <p>A test that harms no node uses the shared cluster, with table names of its own. One that does starts a cluster for
 * itself.
 */
package io.minitable.acceptance;
