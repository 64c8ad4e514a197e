/**
 * The {@code minitable} command. {@link io.minitable.cli.Main} lists its subcommands: {@code node} is in the module of
 * that name, and those that load and check a cluster are in {@code workload}, beside their work.
 */
@NullMarked
package io.minitable.cli;

import org.jspecify.annotations.NullMarked;
