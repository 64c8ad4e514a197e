// Preloaded into a process, this makes its disk slower: a read that the page cache cannot answer
// takes READ_DELAY_MICROS longer. For bench/full-servers.
#define _GNU_SOURCE
#include <sys/uio.h>
#include <unistd.h>

ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
  struct iovec buffer = {bytes, count};
  if (preadv2(file, &buffer, 1, offset, RWF_NOWAIT) == (ssize_t)count) {
    return count;
  }
  ssize_t read = preadv(file, &buffer, 1, offset);
  usleep(READ_DELAY_MICROS);
  return read;
}

ssize_t pread64(int file, void *bytes, size_t count, off_t offset) __attribute__((alias("pread")));
