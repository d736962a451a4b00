# A daemon kept counts for every pair of rank and destination

- **Found by:** the independent tester of the client library.
- **Symptom:** An all-to-all of 1,024 ranks grew the daemon by 77 MiB.
- **Cause:** Progress is cumulative, so the daemon could never drop a destination's counts.
- **Fix:** Beyond one destination per 512 bytes of send window, the library resets those without a pending message, and
  adds its own base to later progress. Libraries of protocols 2 and 3 cannot, and keep the old growth.
- **Test:** `tests/reproducers/messages/daemon_memory_per_destination.sh`.
- **Cost:** One small request per destination and reset.
