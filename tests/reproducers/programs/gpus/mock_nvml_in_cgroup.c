/* NVIDIA's management library in a cgroup: only the GPUs whose digits MOCK_GPUS has, numbered from
 * 0. */
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static const char* get_gpu_digits(void) { return getenv("MOCK_GPUS") ? getenv("MOCK_GPUS") : ""; }
int nvmlInit_v2(void) { return 0; }
int nvmlDeviceGetCount_v2(unsigned* count) {
  *count = strlen(get_gpu_digits());
  return 0;
}
int nvmlDeviceGetHandleByIndex_v2(unsigned index, uintptr_t* handle) {
  *handle = get_gpu_digits()[index];
  return 0;
}
int nvmlDeviceGetUUID(uintptr_t handle, char* uuid, unsigned size) {
  snprintf(uuid, size, "GPU-%cabc", (char)handle);
  return 0;
}
