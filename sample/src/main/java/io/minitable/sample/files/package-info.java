/** A sample server's folders, whatever kind of store lies in them. */
@NullMarked
package io.minitable.sample.files;

import org.jspecify.annotations.NullMarked;
