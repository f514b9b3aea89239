// Makes a process, and all that it starts, live in slow motion for a while. slow_motion.py builds and preloads this.
//
// Between two instants, every clock and timeout runs FACTOR times slower, so one real core does the work of FACTOR.
// That alone would make each thread seem FACTOR times faster too. So a thread pays for its work: before it looks at
// the time, sends or sleeps, it waits until its CPU time has passed on the slow clock. Only the share CHARGE of that
// time is counted, since hundreds of processes spoil each other's caches as they would not on machines of their own. A
// process has CORES of such time to share out, and a sync takes SYNC_US. It has half of the cores if the file name
// that ends its command line is listed in CRAMPED.
//
// "Story" time is what the process is told. All times are nanoseconds on the monotonic clock.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define MILLISECOND 1000000LL
// A thread may owe this much story time. Paying more often would itself be most of the work.
#define CREDIT 200000LL

// The C library's own version of a function that this file replaces.
#define NEXT(name) ({ static typeof(&name) next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })

static int64_t factor = 1, begins, ends, wall_offset, sync_time;
static double cores = 1, charge = 1;
static _Atomic int64_t process_busy_until;
static _Thread_local __attribute__((tls_model("initial-exec"))) int64_t busy_until, counted_at, counted_cpu;

static int64_t nanoseconds(const struct timespec *time) {
    return time->tv_sec > INT32_MAX / 64 ? INT32_MAX / 64 * SECOND : time->tv_sec * SECOND + time->tv_nsec;
}

static struct timespec timespec(int64_t time) { return (struct timespec){time / SECOND, time % SECOND}; }
static int64_t max(int64_t a, int64_t b) { return a > b ? a : b; }
static int64_t clamp(int64_t value, int64_t most) { return value < 0 ? 0 : value > most ? most : value; }

static int64_t read_clock(clockid_t clock) {
    struct timespec time;
    NEXT(clock_gettime)(clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static int64_t real_now(void) { return read_clock(CLOCK_MONOTONIC); }

static int64_t to_story(int64_t real) {
    int64_t slowed = clamp(real - begins, ends - begins);
    return real - slowed + slowed / factor;
}

static int64_t to_real(int64_t story) { return story + clamp(story - begins, (ends - begins) / factor) * (factor - 1); }

// How long a wait of so much story time, from now, really is.
static int64_t stretch(int64_t wait) {
    int64_t now = real_now();
    return wait > 0 ? max(0, to_real(to_story(now) + wait) - now) : 0;
}

static void sleep_for(int64_t real) {
    struct timespec left = timespec(real);
    while (NEXT(nanosleep)(&left, &left) != 0 && errno == EINTR) {}
}

// Counts the work that this thread has done since it last did, and waits until that would have been finished.
static void pay(void) {
    int64_t now = real_now();
    if (now < begins || now > ends || now - counted_at < CREDIT / 4) return;
    int64_t cpu = read_clock(CLOCK_THREAD_CPUTIME_ID), work = counted_at ? (cpu - counted_cpu) * factor * charge : 0;
    int64_t start = max(busy_until, counted_at), seen = process_busy_until, shared;
    do shared = max(seen, start) + (int64_t)(work / cores);
    while (!atomic_compare_exchange_weak(&process_busy_until, &seen, shared));
    busy_until = start + work;
    // A process's first few jobs each have a core to themselves, so they do not queue for their shares.
    int64_t owed = max(busy_until, shared - MILLISECOND * factor) - now;
    if (owed > CREDIT * factor) {
        int saved = errno;
        sleep_for(owed);
        errno = saved;
        // That sleep is ours, and is not charged.
        now = real_now(), cpu = read_clock(CLOCK_THREAD_CPUTIME_ID);
    }
    counted_at = now, counted_cpu = cpu;
}

// Time spent waiting pays for nothing that comes after it.
#define WAIT(call) ({ typeof(call) result = (call); if (counted_at) counted_at = real_now(); result; })

__attribute__((constructor)) static void read_settings(int count, char **words) {
    long long slower, first_s, story_ms, sync_us;
    const char *text = getenv("SLOW_MOTION");
    const char *form = "%lld %lld %lld %lf %lf %lld";
    if (!text || sscanf(text, form, &slower, &first_s, &story_ms, &cores, &charge, &sync_us) != 6) {
        fputs("set SLOW_MOTION to `FACTOR FROM_UNIX_S FOR_STORY_MS CORES CHARGE SYNC_US`\n", stderr);
        _exit(2);
    }
    const char *cramped = getenv("CRAMPED"), *name = strrchr(words[count - 1], '/');
    if (cramped && name && strstr(cramped, name)) cores /= 2;
    // The quickest of a few readings, in case the process is interrupted between the two clocks.
    wall_offset = INT64_MIN;
    for (int tries = 0; tries < 8; tries++) {
        int64_t wall = read_clock(CLOCK_REALTIME);
        wall_offset = max(wall_offset, wall - real_now());
    }
    factor = slower, sync_time = sync_us * 1000;
    begins = first_s * SECOND - wall_offset, ends = begins + story_ms * MILLISECOND * factor;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME) return NEXT(clock_gettime)(clock, time);
    pay();
    *time = timespec(to_story(real_now()) + (clock == CLOCK_REALTIME ? wall_offset : 0));
    return 0;
}

int epoll_wait(int epoll, struct epoll_event *events, int most, int ms) {
    pay();
    if (ms > 0) ms = clamp((stretch(ms * MILLISECOND) + MILLISECOND - 1) / MILLISECOND, INT32_MAX);
    return WAIT(NEXT(epoll_wait)(epoll, events, most, ms));
}

int nanosleep(const struct timespec *time, struct timespec *left) {
    pay();
    return WAIT((sleep_for(stretch(nanoseconds(time))), 0));
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *time, struct timespec *left) {
    struct timespec wait = *time;
    if (flags & TIMER_ABSTIME) wait = timespec(max(0, nanoseconds(time) - to_story(real_now())));
    return nanosleep(&wait, left);
}

// Rust's locks and channels wait on futexes: for a length of time, or with a bit set until a deadline.
long syscall(long number, ...) {
    va_list list;
    long args[6];
    va_start(list, number);
    for (int index = 0; index < 6; index++) args[index] = va_arg(list, long);
    va_end(list);
    int command = args[1] & FUTEX_CMD_MASK;
    struct timespec timeout;
    if (number == SYS_futex) pay();
    if (number == SYS_futex && args[3] && (command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET)) {
        int64_t asked = nanoseconds((struct timespec *)args[3]);
        timeout = timespec(command == FUTEX_WAIT ? stretch(asked) : to_real(asked));
        args[3] = (long)&timeout;
    }
    return WAIT(NEXT(syscall)(number, args[0], args[1], args[2], args[3], args[4], args[5]));
}

int fdatasync(int file) {
    pay();
    return WAIT((sleep_for(stretch(sync_time)), NEXT(fdatasync)(file)));
}

ssize_t write(int file, const void *bytes, size_t length) { return pay(), NEXT(write)(file, bytes, length); }
ssize_t writev(int file, const struct iovec *parts, int count) { return pay(), NEXT(writev)(file, parts, count); }
ssize_t send(int file, const void *bytes, size_t length, int flags) { return pay(), NEXT(send)(file, bytes, length, flags); }
