/* The PMI-1 C interface of libpmi.so.0, for MPI libraries. Flux RFC 13 specifies it.
 *
 * Every function returns PMI_SUCCESS or an error code. Calls from several threads are serialized,
 * except PMI_Abort. A `length` is a buffer's size, and the maximum lengths count the NUL. */
#ifndef BANYAN_PMI_H
#define BANYAN_PMI_H

#ifdef __cplusplus
extern "C" {
#endif

#define PMI_SUCCESS 0
#define PMI_FAIL (-1)
#define PMI_ERR_INIT 1
#define PMI_ERR_INVALID_ARG 3
#define PMI_ERR_INVALID_KEY 4
#define PMI_ERR_INVALID_KEY_LENGTH 5
#define PMI_ERR_INVALID_VAL 6
#define PMI_ERR_INVALID_VAL_LENGTH 7
#define PMI_ERR_INVALID_LENGTH 8

#define PMI_FALSE 0
#define PMI_TRUE 1

/* NOLINTBEGIN: the names are those of the standard. */
typedef int PMI_BOOL;
typedef struct PMI_keyval_t {
  const char* key;
  char* val;
} PMI_keyval_t;

int PMI_Init(int* spawned);
int PMI_Initialized(int* initialized);
int PMI_Finalize(void);
/* Ends the job. It does not return. */
int PMI_Abort(int exit_code, const char* message);

int PMI_Get_size(int* size);
int PMI_Get_rank(int* rank);
int PMI_Get_universe_size(int* size);
int PMI_Get_appnum(int* appnum);
/* The ranks of the caller's node. */
int PMI_Get_clique_size(int* size);
int PMI_Get_clique_ranks(int* ranks, int length);

int PMI_KVS_Get_my_name(char* kvsname, int length);
int PMI_KVS_Get_name_length_max(int* length);
int PMI_KVS_Get_key_length_max(int* length);
int PMI_KVS_Get_value_length_max(int* length);
/* Older names of PMI_KVS_Get_my_name and PMI_KVS_Get_name_length_max. */
int PMI_Get_id(char* kvsname, int length);
int PMI_Get_kvs_domain_id(char* kvsname, int length);
int PMI_Get_id_length_max(int* length);

/* `key` has no blank, backslash or newline, and `value` no newline. */
int PMI_KVS_Put(const char* kvsname, const char* key, const char* value);
int PMI_KVS_Commit(const char* kvsname);
int PMI_Barrier(void);
/* Sees the puts before the last barrier. Returns PMI_FAIL if there is none of `key`. */
int PMI_KVS_Get(const char* kvsname, const char* key, char* value, int length);

/* The names of all jobs of the tree. No string may have white space. A lookup writes up to 256
 * bytes. */
int PMI_Publish_name(const char* service_name, const char* port);
int PMI_Unpublish_name(const char* service_name);
int PMI_Lookup_name(const char* service_name, char* port);
/* Starts a child job. No string may have a newline. `errors` gets one entry per process. */
int PMI_Spawn_multiple(int count, const char* commands[], const char** arguments[],
                       const int max_process_counts[], const int info_counts[],
                       const PMI_keyval_t* infos[], int preput_count, const PMI_keyval_t preputs[],
                       int errors[]);
/* NOLINTEND */

#ifdef __cplusplus
}
#endif

#endif
