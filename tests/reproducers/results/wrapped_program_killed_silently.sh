#!/bin/bash
# A program behind a shell wrapper needs 3 s after SIGTERM to write its checkpoint.
# Expected: it finishes within the 5 s before SIGKILL.
. "$(dirname "$0")/../support/common.sh"
exec </dev/null
cat > model <<'EOF'
#!/bin/bash
trap 'exec 3>checkpoint; echo begin >&3; sleep 3; echo end >&3; exit' TERM
sleep 60 & wait
EOF
chmod +x model
[ "${CONTROL:-0}" = 1 ] && wrapper='exec ./model' || wrapper='./model; echo finished'
"$BANYAN" run -n 1 --time-limit 1 bash -c "$wrapper" 2>stderr.txt; exit_status=$?
cat stderr.txt; echo "checkpoint:" $(cat checkpoint)
grep -q begin checkpoint || exit 2
[ $exit_status = 124 ] && grep -q end checkpoint && ! grep -q killed stderr.txt || exit 1
