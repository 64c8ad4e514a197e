# The baseline against the tuned version

The tag `baseline` (62ad1c2) and the tuned version (0355810) ran alternately, three times each, on a quiet 32-core VM
(AMD EPYC). The VM ran nothing else, but its host had other tenants. Each checkout was built first with
`bin/minitable --help`, and no run was discarded.

```sh
bench/slice --rows 10000000 --warm-up-seconds 60 --seconds 60 2>&1 |
  grep -vE 'WARN|Hint|^panel time|^$' | tr -s ' ' | tail -n 34
```

The columns are in the order of the runs. Times are in milliseconds unless marked. Missed answers are those refused,
failed or stale. CPU wait is how long the VM's cores waited for the host's, summed over the whole run, load and `check`
included.

| | baseline 1 | tuned 1 | baseline 2 | tuned 2 | baseline 3 | tuned 3 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| answer age p99, 0.1% | 2,310.1 | 856.1 | 6,783.0 | 200.7 | 5,734.4 | 135.2 |
| answer age p99, 1% | 3,244.0 | 1,089.5 | 7,503.9 | 242.7 | 6,324.2 | 182.3 |
| answer age p99, 10% | 3,784.7 | 1,048.6 | 8,060.9 | 248.8 | 6,586.4 | 192.5 |
| dashboard time p99 | 4,046.8 | 1,032.2 | 7,766.0 | 227.3 | 8,093.7 | 195.6 |
| write p50 | 5.6 | 78.8 | 6.4 | 5.1 | 6.0 | 4.0 |
| write p99 | 19.6 | 319.5 | 59.9 | 29.7 | 47.9 | 11.9 |
| writes a CPU-second, tablet servers | 3,047 | 7,003 | 3,214 | 4,069 | 3,189 | 4,472 |
| writes a CPU-second, all servers, queries included | 1,832 | 3,446 | 1,775 | 2,837 | 1,833 | 3,247 |
| missed answers | 0 | 0 | 0 | 0 | 0 | 0 |
| `check` | passed | passed | passed | passed | passed | passed |
| CPU wait, seconds | 11.5 | 760.5 | 445.4 | 84.2 | 106.3 | 0.9 |
| seed | 819941691 | 646415853 | 668019149 | 334727718 | 169172780 | 38994405 |

Every run held 20,002 to 20,004 writes a second.

## What it shows

- Every tuned run beat every baseline run on answer age p99, dashboard time p99 and writes a CPU-second. In the medians,
  answer age p99 on the 10% sample fell from 6,586 ms to 249 ms, and dashboard time p99 from 7,766 ms to 227 ms. Writes a
  CPU-second rose from 3,189 to 4,472 on the tablet servers, and from 1,832 to 3,247 on all servers.
- It shows no clear gain in write latency. Tuned run 1 had by far the slowest writes of the six, and the tuned median
  p99, 29.7 ms, lies inside the baseline's range.
- Tuned run 1 also had the most CPU wait, answer ages over a second at p99 on two samples, and the most writes a
  CPU-second. The output does not show whether the wait caused these. Baseline run 2 waited 445 s and kept a write p50
  of 6.4 ms.

## Limits of the comparison

- Each commit ran its own workload. The baseline's spaces the analysts evenly, and the later one places each at random
  within its slot.
- Each run measured one minute: about 1,000 answers a sample and 300 dashboards, so those p99s rest on few points.
- The baseline did far better here than in [its first run](baseline.md), which measured five minutes on a busy machine.
  Its figures there are not comparable with the tuned ones here.

## Again, after the work on the tail

The same command, with ae2a7b0 as the tuned version. All six runs passed `check`, and none missed an answer. Each cell has the three runs in order.

| | baseline | tuned |
| --- | --- | --- |
| answer age p99, 0.1% | 4,194, 6,390, 2,343 | 106, 98, 112 |
| answer age p99, 1% | 5,603, 7,701, 2,736 | 140, 112, 115 |
| answer age p99, 10% | 5,669, 7,504, 2,720 | 141, 119, 132 |
| dashboard time p99 | 6,095, 8,913, 2,933 | 111, 87, 100 |
| write p50 | 5.8, 6.8, 6.4 | 3.8, 3.6, 3.6 |
| write p99 | 20.6, 34.6, 22.1 | 10.1, 8.1, 9.0 |
| writes a CPU-second, tablet servers | 2,917, 3,029, 3,000 | 5,031, 4,781, 4,735 |
| writes a CPU-second, all servers, queries included | 1,728, 1,683, 1,755 | 3,553, 3,562, 3,456 |
| CPU wait, seconds | 100, 8, 59 | 2, 7, 17 |

Now the ranges of write latency are apart too. The tuned runs also waited far less for the host than the first three did, so this table
and the one above do not measure the gain between the two tuned versions.
