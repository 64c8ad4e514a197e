/** The PostgreSQL protocol as real and broken clients speak it: logins, sessions, writes and catalog queries. */
package io.minitable.acceptance.gateway;
