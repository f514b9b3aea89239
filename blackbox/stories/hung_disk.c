// While the file that HUNG_WHILE names exists, no write at an offset and no sync returns, as on a disk or a network volume that hangs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

static void hang(void) {
  while (access(getenv("HUNG_WHILE"), F_OK) == 0) usleep(50000);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
  hang();
  return ((ssize_t(*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(file, bytes, count, at);
}

int fdatasync(int file) {
  hang();
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
