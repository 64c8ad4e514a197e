/** Backups and restores, to folders and to a real S3-compatible server on loopback. */
package io.minitable.acceptance.backup;
