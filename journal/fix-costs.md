# What the fixes after 0.4.0 cost

`c92bfba` and the fixed code ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The fixed code is `5a16e80` for the wave, and `912c4d5` for the loads. Nothing was tuned.
Later fixes are not measured. Each file in [bugs/](bugs/) states the cost of its own fix.

```sh
python -m bench.reference local --cache cache --scale 0.01 --passes warm_up,wave --check-every 10
python -m bench.loading --rows 1000000 --repeats 2
```

The wave is 300 analyses over 3.6 million transactions, on 40 banks of 5 nodes, with 1% of the nodes faulty. The 30 checked
results of each wave equalled pooled DuckDB. The load times are those of each run's second load.

| | `c92bfba` | Fixed |
|---|---|---|
| Wave, duration | 27.8, 19.2, 17.9 s | 25.0, 20.5, 22.2 s |
| Wave, CPU time of the nodes | 782, 533, 505 s | 659, 566, 628 s |
| Wave, slowest of 2 to 4 revocations | 0.51, 0.66, 0.11 s | 0.82, 0.84, 0.42 s |
| 1,000,000 rows from Parquet | 0.62, 0.66, 0.74 s | 0.63, 0.61, 0.58 s |
| 1,000,000 rows from CSV | 2.2, 2.0, 2.7 s | 4.1, 4.1, 4.0 s |

The host was busy during the first wave of `c92bfba`. In the other two pairs, the fixed code takes 7% and 24% longer.
A CSV load takes about twice as long, because
Python validates and counts every row. Tables of this size do not show what the checksums and the disabled optimizers cost
in large joins, which is not measured.

Verifying the statistics of a Parquet file that neither DuckDB nor Arrow wrote takes time for each column chunk. In one run each
on a busy machine, a Polars file with 400 columns and 300 row groups loaded in 3.9 s at `c92bfba`, and in 83 s at `f0aa288`.
