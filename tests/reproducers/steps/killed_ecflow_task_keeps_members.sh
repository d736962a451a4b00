#!/bin/bash
# Runs the recipe "ecFlow cycle" as written, and kills its task with ecflow_client --kill. The members continue.
# CONTROL=1 sends SIGTERM to the task's launcher instead. Needs ecFlow in PATH or in build-recipes.
PROJECT_DIRECTORY=$(realpath "$(dirname "$0")/../../..")
. "$(dirname "$0")/../support/site.sh"
PATH=$PATH:$PROJECT_DIRECTORY/build-recipes/bin; command -v ecflow_server >/dev/null || exit 2
RECIPES=$PROJECT_DIRECTORY/docs/recipes.md
create_hosts 0
sed -n '/^## ecFlow cycle/,/^```$/p' "$RECIPES" | sed '1,/^```sh$/d; $d' >recipe.sh
printf '%s\n' '#!/bin/sh' 'echo $$ >"pid.$1.$BANYAN_RANK"' 'exec sleep 100' >heat; chmod +x heat recipe.sh
export ECF_HOST=localhost ECF_PORT=3141
ecflow_server --ecfinterval=1 >/dev/null 2>&1 & disown
wait_until ecflow_client --restart 2>/dev/null
./recipe.sh || exit 2
wait_until test -s pid.0.0 -a -s pid.0.1 -a -s pid.1.0 -a -s pid.1.1
if [ "$CONTROL" = 1 ]; then
  launcher_pid=$(ps -eo pid,args | awk '$2 == "banyan" && $3 == "run" { print $1; exit }')
  [ -n "$launcher_pid" ] && kill -TERM "$launcher_pid" || exit 2
else
  ecflow_client --kill /forecast/members || exit 2
fi
is_task_aborted() { [ "$(ecflow_client --query state /forecast/members)" = aborted ]; }
(wait_until is_task_aborted) || exit 1
grep -i 'kill' ./*.ecf.log | tail -n 3
echo "task state: $(ecflow_client --query state /forecast/members); job scripts: $(ps -eo args | grep -c '[m]embers.job1$')"
for file in pid.?.?; do [ ! -e "/proc/$(cat "$file")" ] || { echo "rank ${file#pid.} still runs"; exit 1; }; done
