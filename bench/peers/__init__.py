"""Support code of compare_peers.py."""
