// An LD_PRELOAD library that shifts the wall clock and delays syncs, by the live values in the file $SHIM_FILE.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static const int64_t NS_PER_S = 1000000000;
static volatile struct { int64_t clock_offset_ns, sync_delay_ns; } *settings;
static int (*real_clock_gettime)(clockid_t, struct timespec *);
static int (*real_fdatasync)(int);

__attribute__((constructor)) static void load_settings(void) {
  int descriptor = open(getenv("SHIM_FILE"), O_RDONLY);
  settings = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, descriptor, 0);
  if (settings == MAP_FAILED) abort();
  close(descriptor);
  real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_fdatasync = dlsym(RTLD_NEXT, "fdatasync");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  // Another library's constructor may run first.
  if (!real_clock_gettime) load_settings();
  int result = real_clock_gettime(clock, time);
  if (clock == CLOCK_REALTIME) {
    int64_t total_ns = time->tv_sec * NS_PER_S + time->tv_nsec + settings->clock_offset_ns;
    *time = (struct timespec){total_ns / NS_PER_S, total_ns % NS_PER_S};
  }
  return result;
}

int fdatasync(int descriptor) {
  if (settings->sync_delay_ns) usleep(settings->sync_delay_ns / 1000);
  return real_fdatasync(descriptor);
}
