# Workers and their sandbox

An escrow runs other members' SQL and Python beside its own keys. A small analysis has about 100 ms,
and up to 1,000 nodes share a test machine. Importing DuckDB and Arrow takes 0.6 s, and `connect()`
30 to 90 ms. Figures are from a loaded 32-core virtual machine.

## A warm template

Workers are forked from a template that has already imported everything and opened its DuckDB
instances. With `threads=1` an instance starts no thread, so forking is safe; the template checks its
thread count. Arrow and OpenBLAS started 32 threads until environment variables stopped them.

A new worker still costs 27 to 50 ms of CPU through its first job, plus about 6 ms in the template,
against 1 to 10 ms when warm. It takes 2,000 to 3,900 page faults. A much longer warm-up in the
template (Parquet, TLS, encryption) changed nothing measurable and was dropped: the cost is
copy-on-write, not initialization. So SQL jobs reuse workers, and only functions get a new process.
A worker has 4 to 12 MB of private memory, and is retired after two idle minutes.

A reused worker must not show one attempt's data to the next. A job has its own DuckDB connection and
only temporary objects, and its inputs arrive as descriptors, so the sandbox never needs widening.
DuckDB 2.0 accepts `COPY TO` as a CTE body inside a SELECT, so the spill directory is emptied after
each job. A worker is killed after any failure, and after a job that leaves it above 512 MiB, except
that [one such worker](compute.md#a-warm-worker-for-large-jobs) may wait 20 s for the next large job. What
remains is a memory-safety flaw in DuckDB, which could persist until the worker is retired.

## Dying with the node

A shared template is the workers' parent, so `PR_SET_PDEATHSIG` would watch the wrong process. A
watchdog thread cannot run in a stopped process. Each worker instead holds a socket with `O_ASYNC`
and `F_SETSIG` set to SIGKILL: when the node's end closes, the kernel kills the worker.

The first version used a pipe. Rereading the code showed that a function could reopen its write end through
`/proc/self/fd`, where Landlock does not apply, and so outlive the node. A socket cannot be reopened.
The seccomp filter stops a function from closing or changing that descriptor, or the lock that makes
a new boot wait for the earlier boot's workers.

## Confinement

| Option | Decision |
|---|---|
| DuckDB's restrictions alone | They allow overwriting allowed paths, and do nothing for Python. Kept as an inner layer |
| Namespaces or containers | Need privileges or another program, which a `pip install` cannot assume |
| Landlock alone | Leaves UDP and Unix sockets, and `chmod` |
| Landlock and a seccomp allowlist | Chosen |

Both are called through ctypes. Landlock is three system calls, and the filter needs argument
conditions that are specific to this design, so a little-known binding would have added a dependency
to the most sensitive code and saved few lines. The bindings were not evaluated further.

Readable paths come from the interpreter's installation, not `sys.path`, which can hold the directory
with the node's keys. If a node's files are under a readable path, the run is refused. A compute
worker gets keys derived for its own objects, never the member's storage key.

## What a function can say

Anything that leaves a function's process is a channel around the result's conditions. The node
therefore accepts one value of an enumeration from it, and never text: not an exception, and not the
name in a refused read. Import errors are the exception, because the module is loaded before the
process receives any descriptor with data. The kind of failure and the run time still carry a few
bits, which the run limit bounds.

A refused read must end the run even inside `try`. The function runs on a second thread; the read
reports to the main thread and blocks until the node kills the process. The real barrier is that the
process holds no descriptor for anything else.

## Checked against the libraries

Sources: excerpts of landlock(7), seccomp(2), Arrow's security considerations and DuckDB's page on
securing it, and experiments with DuckDB 2.0.1 and PyArrow 27 for everything stated as a finding.

| Assumption | Finding | Action |
|---|---|---|
| An exported NULL carries no data | Its slot holds the vector's earlier value, such as a row that a filter dropped | Results and function inputs are zeroed there |
| A function's output holds what it shows | Unused categories and masked values stay, and the IPC writer pads a slice with the next rows | The output is compacted |
| RLIMIT_FSIZE bounds a function's disk use | `fallocate` with `FALLOC_FL_KEEP_SIZE` reserved 1 MiB under a limit of 4 KiB | Removed from the allowlist |
| `/proc/self` describes only the process | `net` lists the machine's connections | Five files are allowed instead |
| Landlock confines the process | It confines the calling thread | A second thread is an error |
| The architecture check excludes x32 calls | It does not, but their numbers match nothing in an allowlist | None |
| `lock_configuration` freezes the instance | It stops `enable_logging`, `enable_profiling` and `add_grammar_extension`, but not `register_external_resource_type` | The planner's list of table functions is the barrier, so an escrow now derives each plan itself |
| A SELECT writes no file | `COPY TO` in a CTE can write to the spill directory | Already emptied after each job |

Arrow's IPC reader does not validate arrays, so every column that DuckDB reads is validated first. That
does not cover the contents of values that Arrow treats as bytes and DuckDB parses, such as `BIT` and
`BIGNUM`, or the range of fixed-width values. Their handling in DuckDB was not examined. The number of a
function's threads is bounded only by its memory limit and the system's limits.

## A full disk while a function writes its output

A [fault run](fault-testing.md) lost one delivery: the function's process could not write its output to
a full disk, and the run was refused as an invalid return value. Letting that process report a full
disk would let any function fail without using up its run, and repeat that to signal. The output file
is now in memory, under the same size limit, so only the trusted worker writes to the disk.
