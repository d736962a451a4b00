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
#define BANYAN_MAX_BROADCAST_SIZE 16384
/* Limit on the elements of one allreduce. */
#define BANYAN_MAX_ALLREDUCE_COUNT 256

typedef enum {
  BANYAN_OK = 0,
  BANYAN_ERR_RANKS_LOST, /* a participant or peer died or exited */
  BANYAN_ERR_NOT_FOUND,
  BANYAN_ERR_TIMEOUT,      /* the operation is still pending */
  BANYAN_ERR_DISCONNECTED, /* no daemon, or this node was fenced out */
  BANYAN_ERR_INVALID_ARGUMENT,
  BANYAN_ERR_LIMIT_EXCEEDED
} banyan_status_t;

typedef enum {
  BANYAN_INT32 = 0,
  BANYAN_UINT32,
  BANYAN_INT64,
  BANYAN_UINT64,
  BANYAN_FLOAT,
  BANYAN_DOUBLE
} banyan_datatype_t;

typedef enum {
  BANYAN_SUM = 0, /* integers wrap; floating-point sums are exact, then rounded once */
  BANYAN_MIN,
  BANYAN_MAX,
  BANYAN_BITWISE_AND /* integers only */
} banyan_operation_t;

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
   one. It never waits for a future put. *value stays valid until banyan_finalize.
   A get may wait for the network, except with --fence-data collect. A value for which the node's
   store has no space takes the caller's memory. */
banyan_status_t banyan_put(const char* key, const void* value, size_t size);
banyan_status_t banyan_get(banyan_rank_t rank, const char* key, const void** value, size_t* size);
/* A hint that returns at once: the caller will get the fenced values of these ranks, or of all if
   ranks is NULL. They then arrive together, instead of in one round trip each. */
banyan_status_t banyan_prefetch(const banyan_rank_set_t* ranks);

/* participants == NULL means all ranks, dead ones included, so after a death survivors pass a set.
   Sets are compared after sorting and merging, and must contain the caller. lost_ranks may be NULL.
 */
banyan_status_t banyan_fence(const banyan_rank_set_t* participants, banyan_rank_set_t* lost_ranks);
void banyan_free_rank_set(banyan_rank_set_t* set);
/* Enters a fence and returns at once. banyan_wait gives its outcome; banyan_wait_fence does the
   same and also names the lost ranks. It matches banyan_fence on other ranks. */
banyan_status_t banyan_ifence(const banyan_rank_set_t* participants, banyan_request_t* request);
banyan_status_t banyan_wait_fence(banyan_request_t request, int timeout_ms,
                                  banyan_rank_set_t* lost_ranks);

/* Both are also fences, and count in the order of the fences over their set. If the participants'
   calls or arguments differ, all get BANYAN_ERR_INVALID_ARGUMENT. A failure leaves data and output
   unchanged. input may equal output. The result's bits do not depend on placement or timing. */
banyan_status_t banyan_broadcast(const banyan_rank_set_t* participants, banyan_rank_t root,
                                 void* data, size_t size, banyan_rank_set_t* lost_ranks);
banyan_status_t banyan_allreduce(const banyan_rank_set_t* participants, const void* input,
                                 void* output, size_t count, banyan_datatype_t datatype,
                                 banyan_operation_t operation, banyan_rank_set_t* lost_ranks);
/* Every live participant calls this with the same set. All get the same survivors: the participants
   without those that have died or exited. It ends with a successful fence over the survivors. */
banyan_status_t banyan_shrink(const banyan_rank_set_t* participants, banyan_rank_set_t* survivors);

/* banyan_send copies the data and blocks only on flow control; BANYAN_OK means queued, and an error
   means failed with no request. banyan_wait gives a request's outcome once (a timeout does not
   consume it): BANYAN_OK means delivered. With request == NULL, banyan_flush reports the failure.
 */
banyan_status_t banyan_send(banyan_rank_t destination, uint32_t tag, const void* data, size_t size,
                            banyan_request_t* request);
/* Never blocks and does not copy: data must stay valid and unchanged until banyan_wait has given
   the outcome. What flow control holds back is sent during later calls. request must not be NULL.
 */
banyan_status_t banyan_isend(banyan_rank_t destination, uint32_t tag, const void* data, size_t size,
                             banyan_request_t* request);
banyan_status_t banyan_wait(banyan_request_t request, int timeout_ms);
banyan_status_t banyan_flush(int timeout_ms, banyan_rank_set_t* failed_destinations);
/* The next message from source, whatever its tag. BANYAN_ERR_RANKS_LOST once source is gone and
   drained; with BANYAN_ANY_RANK, once per growth of the dead set when no message is queued. */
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
