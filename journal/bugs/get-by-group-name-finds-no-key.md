# With libpmix 4.2.2, a get by a group's name finds no key

It was a lead, and a developer reproduced it: `PMIx_Get` returns `PMIX_ERR_NOT_FOUND` for a fenced key. libpmix 5 finds it.

**Cause.** Clients translate a group's name and rank only from OpenPMIx 4.2.4 on. Earlier ones send the name, and `intercept_get` handles only the job's.

**Open.** No fix was attempted, for lack of time. The server would have to keep each group's members in their order, translate the owner,
and label the response with the group's name and rank, under which the client searches it.

**Test.** `get_by_group_name_finds_no_key`.
