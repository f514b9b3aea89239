// Preloaded into a program, this keeps in the folder $SYNCED what a power cut would leave of its files:
// each file's bytes and each folder's names as they were at its last sync, under its inode's number.

#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;

// A second name keeps the inode's number from being given to another file.
static void pin(int folder, const char *name, int synced, ino_t inode) {
    char pin[64];
    sprintf(pin, "%lu.pin", inode);
    linkat(folder, name, synced, pin, AT_SYMLINK_FOLLOW);
}

static void copy_names(const char *path, int out, int synced) {
    DIR *folder = opendir(path);
    for (struct dirent *entry; (entry = readdir(folder));) {
        struct stat about;
        if (entry->d_name[0] == '.' || fstatat(dirfd(folder), entry->d_name, &about, 0)) continue;
        pin(dirfd(folder), entry->d_name, synced, about.st_ino);
        dprintf(out, "%lu %o %s\n", about.st_ino, about.st_mode, entry->d_name);
    }
    closedir(folder);
}

// Holes stay holes, since logs are made large and empty.
static void copy_bytes(const char *path, int out, off_t size) {
    static char buffer[1 << 16];
    int in = open(path, O_RDONLY);
    ssize_t count;
    for (off_t at = 0; (at = lseek(in, at, SEEK_DATA)) >= 0; at += count) {
        if ((count = pread(in, buffer, sizeof buffer, at)) <= 0) break;
        if (pwrite(out, buffer, count, at) != count) abort();
    }
    if (ftruncate(out, size)) abort();
    close(in);
}

int fsync(int file) {
    struct stat about;
    if (fstat(file, &about)) return -1;
    char path[64], name[64];
    sprintf(path, "/proc/self/fd/%d", file);
    sprintf(name, "%lu", about.st_ino);
    pthread_mutex_lock(&turn);
    int synced = open(getenv("SYNCED"), O_RDONLY);
    int out = openat(synced, "new", O_WRONLY | O_CREAT | O_TRUNC, 0600);
    pin(AT_FDCWD, path, synced, about.st_ino);
    if (S_ISDIR(about.st_mode)) copy_names(path, out, synced);
    else copy_bytes(path, out, about.st_size);
    if (renameat(synced, "new", synced, name)) abort();
    close(out);
    close(synced);
    pthread_mutex_unlock(&turn);
    return 0;
}

int fdatasync(int file) { return fsync(file); }
