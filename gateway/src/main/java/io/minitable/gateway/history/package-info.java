/**
 * Keeps tables' histories: copies a sample from the source's tablets when a time is due, and deletes the rows of times that have expired.
 *
 * <p>Nothing here is trusted to be alone or on time. The controllers accept one copy for each time, and a row counts only once they have
 * heard that its copy is whole.
 */
package io.minitable.gateway.history;
