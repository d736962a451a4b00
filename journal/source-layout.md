# One job per class

## Problem

The [design review](design-review.md) found classes that were split over files, and not into classes. They had grown since: `JobQueue` had over 100 functions in eight files,
`JobCoordinator` 80 in five, and `ClientService` four files. Any function could change any field, and no header said which part depends on which.

## Options

| Option | Verdict |
|---|---|
| More files per class | It was the state before, and hides no state |
| Independent classes that exchange events | No: a failure ends a job, its children and its parent within one task, and the order of those announcements is tested behaviour |
| Classes in layers, over one table of runs or jobs | Kept. Function bodies moved unchanged, and each constructor names the classes below it |

| Was | Is | Calls to a higher layer |
|---|---|---|
| `JobCoordinator` | `core/coordinator`: `RunTable`, `RunRecords`, `ResultBuilder`, `LauncherReporter`, `OutputControl`, `ChildJobs`, `RunTerminator`, `FailureHandler` | six ports of `ChildJobs` |
| `JobQueue` | `core/queue`: eleven classes over a `QueueContext` | `schedule_admission`, and the end of a failed dependent |
| `ClientService` | `core/admission`: `ClientLinks`, `TreeNodes`, `ClientSessions`, `TreeStopper`, `JobQueries` | `close_link` |
| `JobRunner` | `EventReporter` and `answer_rank_query` have left it | none |

The price is more lines: headers, constructors and forwarding functions. `JobRun` and `QueueContext` are still shared, with public fields.

## Evidence

After each split, `banyan-simulate --trace 3`, which prints every frame, gave the same bytes as before the first one: 817 schedules of `admission`, `admission-overlap`, `admission-resume`,
`admission-joins`, `child-jobs`, `join-partition`, `bulk-requests`, `random` and `all`. The system tests of steps, children and resumed queues passed under ASan.

## Left as it is

- `JobRunner`, `JobProcesses`, `RootDaemon`, `FenceParticipant` and `ServiceClient` still span several files.
- Parsing the results of release 0.2.0 in an event log is released behaviour.
- Three nested or namespaced types are named `Record`.
- Reproducers that are variants of one bug share up to ten lines of their scenario. The other pairs of similar lines are import lists, tables of constants and overrides of an interface.
