#!/bin/bash
# Behind a firewall that rejects its connections, `stop` with a copy of the tree file must not report the tree as ended.
TREE_FILE=copy exec "$(dirname "$0")/firewalled_launcher_reports_lost_tree.py"
