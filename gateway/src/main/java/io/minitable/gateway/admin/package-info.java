/** The statements that the controllers carry out: changes to tables, views and roles, and the procedures in the schema minitable. */
@NullMarked
package io.minitable.gateway.admin;

import org.jspecify.annotations.NullMarked;
