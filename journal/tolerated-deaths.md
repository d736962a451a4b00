# A job that succeeds after a death

## Problem

A ULFM program that had survived a death and finished its forecast got status 137. `--retries` then ran it again over its results, and `--after` failed its dependents.

## Options

| Design | Outcome |
|---|---|
| Keep one list of failures, and replace the status by 0 at the end if only deaths are in it | Rejected. The first cause would still be the death, so a later time limit would give 137 and a retry, `kill` would not give 143, and the launcher would have been told that the member had failed |
| **A tolerated death is no failure** | Chosen. The root keeps such deaths in a second `JobFailures`, which gives the warning, and the status only if no rank survives. Retries, dependencies, the event log and the stored queue needed no change |

A daemon merges the failures of a few milliseconds into one report, which has only the first one's status. A survivor's non-zero exit could hide behind a death there, so a report
now holds either tolerated deaths or other failures.

A rank that had finished on a node that is lost later does not count as the survivor. Its `RanksFinished` can overtake the report of a non-zero status, so only a live node's vote
proves a success.
