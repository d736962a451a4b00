/* The API of libbanyan, for programs that `banyan run` starts. The library starts no thread. Every
   function is thread-safe, and a blocked call never blocks another thread's. */
#ifndef BANYAN_H
#define BANYAN_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef uint32_t banyan_rank_t;
typedef uint64_t banyan_request_t;
#define BANYAN_ANY_RANK UINT32_MAX
#define BANYAN_NO_TIMEOUT (-1)

/* Limits, in bytes. The key size excludes the terminating null character. */
#define BANYAN_MAX_KEY_SIZE 255
#define BANYAN_MAX_VALUE_SIZE 16777216
#define BANYAN_MAX_MESSAGE_SIZE 16777216

typedef enum {
  BANYAN_OK = 0,
  BANYAN_ERR_RANKS_LOST, /* a participant or peer died or exited */
  BANYAN_ERR_NOT_FOUND,
  BANYAN_ERR_TIMEOUT,      /* the operation is still pending */
  BANYAN_ERR_DISCONNECTED, /* no daemon, or this node was fenced out */
  BANYAN_ERR_INVALID_ARGUMENT,
  BANYAN_ERR_LIMIT_EXCEEDED
} banyan_status_t;

typedef struct {
  banyan_rank_t first;
  uint32_t count;
} banyan_rank_range_t;
typedef struct {
  banyan_rank_range_t* ranges;
  size_t range_count;
} banyan_rank_set_t;
typedef struct {
  banyan_rank_t source;
  uint32_t tag;
  void* data;
  size_t size;
} banyan_message_t;
typedef struct {
  banyan_rank_t rank;
  uint32_t rank_count, local_rank, local_rank_count, node_index, node_count;
  uint64_t job_map_hash;
} banyan_job_info_t;

/* Returns BANYAN_ERR_DISCONNECTED outside `banyan run` and after banyan_finalize. */
banyan_status_t banyan_init(void);
banyan_status_t banyan_finalize(void); /* flushes; reports failed sends not yet reported */
banyan_status_t banyan_get_job_info(banyan_job_info_t* info);
banyan_status_t banyan_get_node_index(banyan_rank_t rank, uint32_t* node_index);
const char* banyan_strerror(banyan_status_t status);
/* Ends the whole job and does not return. message may be NULL. */
void banyan_abort(int exit_code, const char* message);

/* A get sees the owner's value as of the last successful fence that both took part in, or a newer
   one. It never waits for a future put. *value stays valid until banyan_finalize. */
banyan_status_t banyan_put(const char* key, const void* value, size_t size);
banyan_status_t banyan_get(banyan_rank_t rank, const char* key, const void** value, size_t* size);

/* participants == NULL means all ranks, dead ones included, so after a death survivors pass a set.
   Sets are compared after sorting and merging, and must contain the caller. lost_ranks may be NULL.
 */
banyan_status_t banyan_fence(const banyan_rank_set_t* participants, banyan_rank_set_t* lost_ranks);
void banyan_free_rank_set(banyan_rank_set_t* set);

/* banyan_send copies the data and blocks only on flow control; BANYAN_OK means queued, and an error
   means failed with no request. banyan_wait gives a request's outcome once (a timeout does not
   consume it): BANYAN_OK means delivered. With request == NULL, banyan_flush reports the failure.
 */
banyan_status_t banyan_send(banyan_rank_t destination, uint32_t tag, const void* data, size_t size,
                            banyan_request_t* request);
banyan_status_t banyan_wait(banyan_request_t request, int timeout_ms);
banyan_status_t banyan_flush(int timeout_ms, banyan_rank_set_t* failed_destinations);
/* The next message from source, whatever its tag. BANYAN_ERR_RANKS_LOST once source is gone and
   drained; with BANYAN_ANY_RANK, once per new view when no message is queued. */
banyan_status_t banyan_recv(banyan_rank_t source, int timeout_ms, banyan_message_t* message);
void banyan_free_message(banyan_message_t* message);

/* The epoch is 0 while no rank is dead. */
banyan_status_t banyan_get_dead_ranks(banyan_rank_set_t* dead_ranks, uint64_t* epoch);
banyan_status_t banyan_wait_for_failure(uint64_t known_epoch, int timeout_ms);
/* Level-triggered: readable while a message, an outcome or an unread view is waiting. The library
   owns the descriptor: only poll it. Returns -1 on failure. */
int banyan_get_event_fd(void);

#ifdef __cplusplus
}
#endif

#endif
