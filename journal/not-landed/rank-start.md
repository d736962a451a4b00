> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/rank-start.md`; its commits and figures are not those of the product.

thousands of ranks beside other users' load. start-phase.md has a third cause, scheduler autogroups.
