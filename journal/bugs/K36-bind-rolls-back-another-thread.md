# K36: `bind` rolled back another thread's committed rows

**Found by.** A model, by reading, in the check of 0.4.0. A model tester reproduced it. A model wrote the fix.

**Symptom.** A thread committed 1,000 rows through a global PostgreSQL connection while another thread called `bind`. Only 942 to
985 were stored, with no error.

**Cause.** `bind` read the session's variables through a cursor, which begins a transaction, and then rolled back. The other
thread's `INSERT` could join that transaction. By reading, a failure of the query also aborted a transaction that the user had
open.

**Fix.** `resource_types/postgres_session.py` sends the query directly to libpq while it holds the driver's lock of the
connection. It begins no transaction, and uses a savepoint inside the user's. psycopg has `lock` and `pgconn` for that. psycopg2
has neither, so its mutex (the first field of `connectionObject`) and `PQexec` are called through ctypes. If another thread has
uncommitted writes, `bind` waits up to 0.5 s for that transaction's end before it refuses the connection.

**Rejected.** Sending no query would lose the documented `SET` variables and the refusal of uncommitted writes. Omitting only the
rollback would leave the connection idle in a transaction, with a frozen `now()`.

**Tests.** `tests/regressions/graph/bind_rolls_back_another_threads_writes.py` and `tests/integration/test_postgres_sessions.py`.

**Cost.** One round trip instead of three on an idle connection, and two more inside a transaction. Not measured.

**What remains.** psycopg2's Windows build exports no symbols. There the cursor is still used, and the connection is refused if
the process has other threads. That branch has never run on Windows. By reading, `bind` briefly sets the `text_factory` of an
SQLite connection, which another thread could observe.
