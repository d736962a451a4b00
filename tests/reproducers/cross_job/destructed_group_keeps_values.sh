#!/bin/bash
# A server constructs and destructs a group with each of 8 successive clients. Their values are never freed, so
# --store-limit ends the server. CONTROL=1 connects and disconnects instead.
. "$(dirname "$0")/../support/cross_job.sh"
cc -w -x c - -x none $(pkg-config --cflags --libs pmix) -o member <<'END' || exit 2
#include <pmix.h>
#include <stdio.h>
/* Arguments: server|client group|connect FIRST_ROUND LAST_ROUND */
int main(int argc, char** argv) {
  static char text[300000];
  const bool is_server = *argv[1] == 's', flag = true;
  pmix_proc_t members[2];
  pmix_info_t info = {0}, *results;
  size_t result_count;
  if (PMIx_Init(members, NULL, 0) != PMIX_SUCCESS) return 2;
  memset(text, 'x', is_server ? 1 : sizeof text - 1);
  PMIx_Put(PMIX_GLOBAL, "key", &(pmix_value_t){.type = PMIX_STRING, .data.string = text});
  PMIx_Commit();
  for (int round = atoi(argv[3]); round <= atoi(argv[4]); ++round) {
    char name[32];
    pmix_pdata_t peer = {0};
    sprintf(name, "%d.%d", round, is_server);
    sprintf(peer.key, "%d.%d", round, !is_server);
    PMIx_Info_load(&info, name, members[0].nspace, PMIX_STRING);
    PMIx_Publish(&info, 1);
    PMIx_Info_load(&info, PMIX_WAIT, &flag, PMIX_BOOL);
    if (PMIx_Lookup(&peer, 1, &info, 1) != PMIX_SUCCESS) return 2;
    PMIX_LOAD_PROCID(&members[1], peer.value.data.string, 0);
    sprintf(name, "group%d", round);
    if (*argv[2] == 'g' ? PMIx_Group_construct(name, members, 2, NULL, 0, &results, &result_count) || PMIx_Group_destruct(name, NULL, 0)
                        : PMIx_Connect(members, 2, NULL, 0) || PMIx_Disconnect(members, 2, NULL, 0)) return 1;
  }
  return PMIx_Finalize(NULL, 0) != PMIX_SUCCESS;
}
END
is_control && mode=connect || mode=group
start_tree --local-nodes 1 --ppn 2
"$BANYAN" run --tree "$TREE" -n 1 --time-limit 60 --store-limit 1M ./member server $mode 1 8 2>server.log &
for round in $(seq 8); do
  "$BANYAN" run --tree "$TREE" -n 1 --time-limit 30 ./member client $mode $round $round || { echo "client $round failed"; break; }
done
wait $! && exit 0
grep store-limit server.log && exit 1
fail_setup "$(cat server.log)"
