// Preloaded into a program, this kills it at its KILL_AT-th sync or rename. The program's children are left alone.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>

static atomic_long left;

__attribute__((constructor)) static void start(void) {
    left = atol(getenv("KILL_AT"));
    unsetenv("LD_PRELOAD");
}

static void *step(const char *name) {
    if (--left == 0) raise(SIGKILL);
    return dlsym(RTLD_NEXT, name);
}

int fsync(int file) { return ((int (*)(int))step("fsync"))(file); }

int fdatasync(int file) { return ((int (*)(int))step("fdatasync"))(file); }

int rename(const char *from, const char *to) { return ((int (*)(const char *, const char *))step("rename"))(from, to); }
