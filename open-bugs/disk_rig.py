"""A disk that fails, for one node's data folder. Modes: 1 writes give ENOSPC, 2 syncs hang, 3 one sector of one file gives EIO."""

from core_rig import *

SRC = r"""#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile long *m;
__attribute__((constructor)) static void s(void){m=mmap(0,512,PROT_READ,MAP_SHARED,open(getenv("DISK"),O_RDONLY),0);}
static int hit(int fd,int k){if(!m||m[0]!=k)return 0;char a[64],b[512]={0};sprintf(a,"/proc/self/fd/%d",fd);return readlink(a,b,511)>0&&strstr(b,(char*)(m+2));}
ssize_t pwrite64(int f,const void*b,size_t n,off_t o){if(hit(f,1)){errno=ENOSPC;return -1;}return syscall(SYS_pwrite64,f,b,n,o);}
ssize_t write(int f,const void*b,size_t n){if(hit(f,1)){errno=ENOSPC;return -1;}return syscall(SYS_write,f,b,n);}
ssize_t pread64(int f,void*b,size_t n,off_t o){if(hit(f,3)&&o<m[1]+512&&o+(long)n>m[1]){errno=EIO;return -1;}return syscall(SYS_pread64,f,b,n,o);}
int fdatasync(int f){while(hit(f,2))usleep(50000);return syscall(SYS_fdatasync,f);}
int fsync(int f){while(hit(f,2))usleep(50000);return syscall(SYS_fsync,f);}
"""


class Disk:
    def __init__(self, name):
        self.file = DIR / f"disk-{name}"
        self.file.write_bytes(bytes(512))
        self.prefix = [
            "env",
            f"LD_PRELOAD={DIR / 'disk.so' if (DIR / 'disk.so').exists() else library('disk', SRC)}",
            f"DISK={self.file}",
        ]

    def set(self, mode, path="", at=0):
        with self.file.open("r+b") as f:
            f.write(mode.to_bytes(8, "little") + at.to_bytes(8, "little") + str(path).encode() + b"\0")


def on_disk(node):
    node.stop()
    node.start((d := Disk(node.name)).prefix)
    need(until(node.ready, 40), node.why())
    return d
