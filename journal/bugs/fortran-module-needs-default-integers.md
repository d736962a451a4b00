# The Fortran module did not compile with 8-byte default integers

**Found by** the independent tester of the clients; a regression from bugs/binding-abort-loses-output.md.

**Cause.** A literal of the default kind was passed to `usleep`. **Fix.** It has the kind `c_int`.

**Test.** The reproducer `fortran_module_needs_default_integers`. **Cost:** none.
