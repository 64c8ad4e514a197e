/** What an operator meets: the command line, certificates, metrics, the console and old data folders. */
package io.minitable.acceptance.deployment;
