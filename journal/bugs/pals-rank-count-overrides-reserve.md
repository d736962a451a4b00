# PALS_NRANKS overrode --reserve

A tester found it. Members had 2 slots in place of 4.

**Cause.** The setting's row yielded to `-n`, but not to `--reserve`.

**Fix.** It yields to both. The script inherits neither `PALS_NRANKS` nor `PALS_PPN`, because the slots give a step its size.

**Test.** The reproducer `pals_rank_count_overrides_reserve`.

**Cost.** None.
