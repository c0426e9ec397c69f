# What of the client's process a task gets

Four faults of 0.3.0 had one cause: the rule for each kind of process state was "whatever is easy to observe".

## Variables

**Problem.** Every variable that the process had set was sent. `load_dotenv()` thus put a password that no code named in every replica's log.

| Option | Result |
|---|---|
| Send only what code reads or names | `AWS_ENDPOINT_URL` from a dotenv file, which only boto3 reads, is lost in silence: the task talks to the wrong server. |
| Skip names that look like secrets | `DATABASE_URL` holds a password, and `AWS_SECRET_ACCESS_KEY` is needed. Not built. |
| Add the prefixes of the packages that tasks use (chosen) | Both reproducers pass. A table can miss a variable, so a library's read of a withheld one is refused. |

- pandas and xarray do not own `AWS_`, since nearly every task uses them. They get it only if the source has `s3://`.
- Wrong guess: refusing a library's read only if the worker lacks the variable. The worker had its own `COLUMNS`, and the task used that in silence.
  The refusal now depends on whether an import in the executor has set it.
- The set of used packages grows for the life of the client, so that its runs share executors.
- Native code and child processes cannot be refused. They see the worker's value.

## Resources

**Problem.** A worker used what its own import had opened, and compared a description. An open transaction gave 0 rows instead of 2.

One table now has, for each type, a function that reads the settings from the live object and one that creates an object from them.
The reader has three jobs: it builds the pickle, it detects a change between two binds, and it detects a task's change in the executor.

- A proxy for every type would open nothing until its use. But `WarpedVRT(dataset)` and `Connection.backup` take no proxy. So types whose
  creation has no effect are created at load, and a failure is raised only at use. Network connections, cloud clients and pools get the proxy.
- A task that leaves a transaction open fails. The direct call's caller could commit it; here the writes would vanish.
- Python exposes neither `detect_types` nor the read-only mode of a SQLite connection. A probe with a temporary converter would change a
  registry that binds track, so both are read with ctypes.
- A cursor that has run a query is rebuilt, and refuses to fetch. Refusing the cursor would fail every program that calls its function once directly.
- boto3's ambient credentials are not sent, for the reason above.
- A bug that the tests found: a connection that was both a global and a cursor's attribute was rebuilt twice, because two reductions had separate memo entries.

psycopg 2 and 3, httpx, DuckDB and seaborn are no test dependencies. They were checked once by hand, against PostgreSQL 15: 19 programs, each right or refused.

## Configuration calls

Native state cannot be observed, so `submit` reads the source. Matching names alone would refuse `shapely.set_precision(geometry)`,
`botocore.config.Config(...)`, and a call after the `submit`. So a call counts only if:

- its name resolves through the imports to an installed package that the tasks use;
- its result is discarded, or its name starts with `set_`, `enable` or `register`;
- a top level or a running function reaches it by calls, at or before the current line, without passing through a task or a setup function.

Calls are followed by name, so one made through a variable or a callback is missed. Tracing the client would find those, but would slow all its code,
and would start only when Caravel is imported.

## Packages

**Problem.** A package reinstalled under its old version number counted as unchanged, and `reuse=` returned 20 instead of 30.

A version now carries a digest of the installer's `RECORD`, without scripts, metadata and bytecode, which differ between machines. Hashing the files
themselves would read gigabytes at each worker's start. The records of 170 packages took 65 ms of CPU with a regular expression per line, which string
tests then replaced.

The digest alone does not help if the workers were not reinstalled, or not restarted. So the client's digest must match too, but only for a pure-Python
wheel of the same version: a laptop's native builds always differ.
