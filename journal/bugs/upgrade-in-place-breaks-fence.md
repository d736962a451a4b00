# A daemon ran the banyan-pmix of another release

The independent tester of the operator's tools found it. After an installation over a running tree, a PMIx fence succeeded
before all ranks had entered.

**Cause.** The daemon executes the file that is beside its own path now, and neither side checked a version.

**Fix.** Their first messages carry the version, and either side ends the job with 125 if it differs or is absent.

**Test.** `test_pmix_versions.py`. The tester's script, which needs an installed 0.2.0, passed too.

**Cost.** None.
