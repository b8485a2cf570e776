// Measures what a quiet venue's sleep and sync cost in plain C, and what 39 such venues add to the syncs of 9 logs on the same disk.
// Build it with `cc -O2 disk_contention.c -lpthread`, and run it in an empty directory. The modes alternate every 0.5 s.
// "no inode" flushes through another, clean file. POSIX does not promise that this makes the data durable, so it is only a bound.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { STAGGERED, ALIGNED, NO_SYNC, DOUBLE_TICK, NO_INODE, MODE_COUNT };
enum { VENUE_COUNT = 39, THREAD_COUNT = 48, ROUND_COUNT = 8, BLOCK_BYTES = 4096, FILE_BYTES = 1 << 20, MS = 1000000 };
static const char *MODE_NAMES[] = {"staggered", "aligned", "no sync", "8 ms tick", "no inode"};

static long start_ns;
/** For venues and for logs, in each mode. */
static _Atomic long sync_ns[2][MODE_COUNT], cpu_ns[2][MODE_COUNT], tick_count[2][MODE_COUNT];

static long read_clock_ns(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000L * MS + time.tv_nsec;
}

static void sleep_until(long time_ns) {
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){time_ns / (1000L * MS), time_ns % (1000L * MS)}, NULL);
}

static int open_file(long index, const char *name, int flags) {
  char path[64];
  sprintf(path, "%ld", index);
  mkdir(path, 0700);
  sprintf(path, "%ld/%s", index, name);
  return open(path, O_CREAT | O_WRONLY | flags, 0600);
}

static void write_blocks(int file, const char *buffer, long byte_count, long offset) {
  if (pwrite(file, buffer, byte_count, offset) != byte_count) {
    perror("pwrite");
    exit(1);
  }
}

static void *run_writer(void *argument) {
  long index = (long)argument;
  int is_log = index >= VENUE_COUNT;
  unsigned seed = index;
  char *buffer = memset(aligned_alloc(BLOCK_BYTES, FILE_BYTES), 1, FILE_BYTES);
  int synced_file = open_file(index, "data", O_DIRECT | O_DSYNC), direct_file = open_file(index, "data", O_DIRECT);
  int clean_file = open_file(index, "clean", 0);
  write_blocks(synced_file, buffer, FILE_BYTES, 0);
  fsync(clean_file);
  long phase_ns = rand_r(&seed) % (8 * MS);
  sleep_until(start_ns);
  for (long tick = 0;; tick++) {
    long now_ns = read_clock_ns(CLOCK_MONOTONIC), start_cpu_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    long period = (now_ns - start_ns) / (500L * MS);
    if (period >= MODE_COUNT * ROUND_COUNT) {
      return NULL;
    }
    int mode = period % MODE_COUNT;
    long tick_ns = (mode == DOUBLE_TICK ? 8 : 4) * MS, offset_ns = mode == ALIGNED ? 0 : phase_ns;
    sleep_until(is_log ? now_ns + MS / 2 + rand_r(&seed) % (2 * MS) : ((now_ns - offset_ns) / tick_ns + 1) * tick_ns + offset_ns);
    long sync_start_ns = read_clock_ns(CLOCK_MONOTONIC);
    if (is_log) {
      write_blocks(synced_file, buffer, 8 * BLOCK_BYTES, tick % 32 * 8 * BLOCK_BYTES);
    } else if (mode != NO_SYNC) {
      write_blocks(mode == NO_INODE ? direct_file : synced_file, buffer, BLOCK_BYTES, tick / 3 % 256 * BLOCK_BYTES);
      if (mode == NO_INODE) {
        fdatasync(clean_file);
      }
    }
    sync_ns[is_log][mode] += read_clock_ns(CLOCK_MONOTONIC) - sync_start_ns;
    cpu_ns[is_log][mode] += read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_cpu_ns;
    tick_count[is_log][mode]++;
  }
}

int main(void) {
  start_ns = read_clock_ns(CLOCK_MONOTONIC) + 1500L * MS;
  pthread_t threads[THREAD_COUNT];
  for (long index = 0; index < THREAD_COUNT; index++) {
    pthread_create(&threads[index], NULL, run_writer, (void *)index);
  }
  for (int index = 0; index < THREAD_COUNT; index++) {
    pthread_join(threads[index], NULL);
  }
  for (int mode = 0; mode < MODE_COUNT; mode++) {
    printf("%-10s log sync %.2f ms; venue sync %.2f ms, %.0f us of CPU a tick\n", MODE_NAMES[mode], 1.0 * sync_ns[1][mode] / tick_count[1][mode] / MS,
           1.0 * sync_ns[0][mode] / tick_count[0][mode] / MS, cpu_ns[0][mode] / 1e3 / tick_count[0][mode]);
  }
}
