package io.minitable.replication.consensus;

/**
 * A replica's part in its term. These are all the changes:
 *
 * <pre>
 * Follower   -> Candidate   its leader is silent, or hands over
 * Candidate  -> Candidate   the pre-vote is won, the time is up, or a higher term is heard of
 * Candidate  -> Leader      the vote is won
 * Candidate  -> Follower    a leader is heard
 * Follower   -> Follower    a higher term is heard of
 * Leader     -> Follower    the same, or most voters are silent
 * </pre>
 */
sealed interface Role permits Follower, Candidate, Leader {}
