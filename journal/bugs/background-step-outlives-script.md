# A background step outlived its script by 60 s, and failed the member

A tester found it. The script had exited with 0.

**Cause.** The root ended the steps only when the script's output had drained, and the inner launcher held it open.

**Fix.** A node votes `RanksExited` as soon as a script exits with 0, unless its job is being ended.

**Test.** The reproducer `background_step_outlives_script`.

**Cost.** A script must `wait` for the steps that it needs, as documented.
