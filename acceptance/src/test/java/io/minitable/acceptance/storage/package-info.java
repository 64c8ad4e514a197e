/** Tablet servers on real disks that are damaged, full or flooded. */
package io.minitable.acceptance.storage;
