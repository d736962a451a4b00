/* usage: busy_threads THREAD_COUNT. The threads compute from the second until the 20th second.
 */
#include <pthread.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static time_t end_time;

static void* run_thread(void* unused) {
  sleep(2);
  while (time(NULL) < end_time) {
  }
  _exit(0);
}

int main(int argc, char** argv) {
  pthread_t thread;
  end_time = time(NULL) + 20;
  for (int i = 1; i < atoi(argv[1]); i++) pthread_create(&thread, NULL, run_thread, NULL);
  run_thread(NULL);
}
