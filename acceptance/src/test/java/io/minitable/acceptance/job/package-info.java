/** The main job and the Java client, with no node failing. */
package io.minitable.acceptance.job;
