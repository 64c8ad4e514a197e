// Preloaded into a process, this makes its syncs wait for as many milliseconds as the file sync-delay-ms
// in its working directory says. Removing the file ends the wait. For bench/failures.
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { STEP_MILLIS = 10 };

static long delay_millis(void) {
  long millis = 0;
  FILE *file = fopen("sync-delay-ms", "re");
  if (file != NULL) {
    millis = fscanf(file, "%ld", &millis) == 1 ? millis : 0;
    fclose(file);
  }
  return millis;
}

static int delayed(long call, int file) {
  for (long waited = 0; waited < delay_millis(); waited += STEP_MILLIS) {
    usleep(STEP_MILLIS * 1000);
  }
  return (int)syscall(call, file);
}

int fsync(int file) { return delayed(SYS_fsync, file); }

int fdatasync(int file) { return delayed(SYS_fdatasync, file); }
