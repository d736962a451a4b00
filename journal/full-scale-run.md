# The promise checker on separate machines

`docs/performance.md` has the launch times. These are the fault runs, with what went wrong in them.

## 64 one-core VMs

| Job | Faults | Result |
|---|---|---|
| 512 x 4 | 3 s pauses of 5% and of the root, a 3 s partition, a blackholed pair; then under 1% loss a machine lost, six cut off, one paused for 7 s | Passed; worst detection 5.74 s |
| 256 x 4, resident | the root's machine cut off, twice | 7.44 s; two reports, below |
| 128 x 64, 245 MB table | a machine lost in the wireup fence, 3 s pauses, six cut off | 5.96 s; one kind of report, below |

With 50 ms allowed for clock skew, the last two runs reported eight fences that succeeded up to about 80 ms
before their last entry. The allowance was a wrong guess. In every fence of both jobs the same machines'
return times were offset alike, from -102 to +27 ms, and constant offsets exist that order every entry
before every return. The resident run also lacked one machine's records, because the next run destroyed
that machine before they were collected.

## 2,000 x 64 on 1,000 one-core VMs

The records of 127,744 ranks hold 11.6 million gets and 2.4 million delivered messages, with no wrong
value, order or disagreement. The machine that was lost in the wireup fence failed it 5.87 s after the last
entry, and the survivors' next fence succeeded in 5.87 s. A 3 s pause of the root killed nobody. Twenty
machines were cut off, declared dead and reconnected. A launch with one dead host named it, started no rank
and left no process on the 998 machines checked.

The run is incomplete as evidence:

- Injecting a fault took 4 to 15 s at this size, so detection times are uncertain by 7 s.
- The pause of 5% of the machines therefore lasted about 5.5 s, not 3 s, and they were declared dead. The
  fault model allows that, but the run says nothing about 3 s pauses of daemons.
- The launch machine's files were not retrieved before the machines were released. Its 128 ranks' records
  and the report are lost, so the report was not checked.
- One fence appeared 73 ms early; the measured clock offsets span 177 ms.

## 2,000 x 64 on 250 two-core VMs

The same commit and faults, where injection is fast enough: the pauses of the root and of 104 daemons
lasted 3.0 s and killed nobody. The checker passed, with the measured clock skew of 52 ms, on 127,488
ranks, 12.8 million gets and 2.4 million delivered messages. The lost machine failed the wireup fence after
5.8 ± 1.5 s, and 20 machines that were cut off were known dead after 5.8 ± 0.8 s. The launch with one dead
host passed too, and left no process.
