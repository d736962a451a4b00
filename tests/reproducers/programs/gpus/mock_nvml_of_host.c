/* A mock of NVIDIA's management library. Each host has two GPUs, whose UUIDs contain its name. */
#include <stdio.h>
#include <unistd.h>

int nvmlInit_v2(void) { return 0; }
int nvmlDeviceGetCount_v2(unsigned* count) {
  *count = 2;
  return 0;
}
int nvmlDeviceGetHandleByIndex_v2(unsigned index, long* handle) {
  *handle = index;
  return 0;
}
int nvmlDeviceGetUUID(long handle, char* uuid, unsigned size) {
  char host[64];
  gethostname(host, sizeof(host));
  return snprintf(uuid, size, "GPU-%s-%ld", host, handle) < 0;
}
