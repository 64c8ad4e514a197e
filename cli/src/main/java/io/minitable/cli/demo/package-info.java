/** {@code minitable demo}: a throwaway cluster under churn, with estimates beside exact answers. */
@NullMarked
package io.minitable.cli.demo;

import org.jspecify.annotations.NullMarked;
