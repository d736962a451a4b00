#!/bin/bash
# Known issue: see docs/known-issues.md.
# The first job on 640 resident nodes that share one CPU must not end the tree. It does so in some runs.
OVERLOAD="640 1" exec "$(dirname "$0")/overload_ends_resident_tree.py"
