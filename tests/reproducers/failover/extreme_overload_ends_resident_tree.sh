#!/bin/bash
# The first job on 640 resident nodes that share one CPU must not end the tree.
OVERLOAD="640 1" exec "$(dirname "$0")/overload_ends_resident_tree.py"
