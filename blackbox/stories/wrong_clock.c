// Moves the wall clock by as many seconds as the file that CLOCK_SHIFT names says.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
  int outcome = syscall(SYS_clock_gettime, clock, time);
  int file = clock == CLOCK_REALTIME ? open(getenv("CLOCK_SHIFT"), O_RDONLY) : -1;
  if (file >= 0) {
    char text[32] = {0};
    if (read(file, text, 31) > 0) time->tv_sec += atol(text);
    close(file);
  }
  return outcome;
}
