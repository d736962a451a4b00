# After an upgrade, a queued script's steps failed with "not a reservation file"

- **Found** by a developer, in the code. A `--reserve` job was queued under 0.4.0 and resumed under 0.5.0. Its step had status 125 with the launcher of 0.4.0, and 0 with that of 0.5.0.
  The launcher of 0.5.0 fails likewise under a tree of 0.4.0.
- **Cause.** The reservation's schema has changed, so the file is refused before its version is compared, and the message does not name the releases.
- **Open.** No fix was tried.
- **Test.** None, because CI has no earlier release. It was run by hand.
