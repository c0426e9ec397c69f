# requires: initdb
# marks: slow
"""K36: `bind` rolls back a transaction that another thread has begun on a PostgreSQL connection.

That thread's `commit` succeeds, and its row is lost. With --control, the thread has its own
connection. Needs `initdb` and `postgres` on PATH, and the packages psycopg and psycopg2.
"""

import os
import shutil
import signal
import socket
import subprocess
import tempfile

from _cases import run_programs
from _support import poll_until

PROGRAM = """
    import threading, time
    import {driver} as driver
    with driver.connect({dsn!r}) as connection:
        connection.cursor().execute("CREATE TABLE {driver} (number int)")
    @caravel.setup
    def open_database():
        global DATABASE
        DATABASE = driver.connect({dsn!r})
    @caravel.task
    def read_version(index):
        return DATABASE.info.server_version
    connection = driver.connect({dsn!r}) if IS_CONTROL else DATABASE
    def insert_rows():
        for number in range(1000):
            connection.cursor().execute("INSERT INTO {driver} VALUES (%s)", [number])
            connection.commit()
            time.sleep(0.002)
    (thread := threading.Thread(target=insert_rows)).start()
    while thread.is_alive():
        node = read_version.bind(0)
        time.sleep(0.002)
    client.submit(node).result(TIMEOUT_S)
    cursor = driver.connect({dsn!r}).cursor()
    cursor.execute("SELECT count(*) FROM {driver}")
    report_case("K36 committed rows with {driver}", 1000, cursor.fetchone()[0])
"""

with tempfile.TemporaryDirectory() as directory:
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "cwd": directory}
    if os.geteuid() == 0:  # PostgreSQL does not run as root.
        shutil.chown(directory, "nobody")
        options["user"] = "nobody"
    subprocess.run(["initdb", "-A", "trust", "-U", "caravel", "-D", "data"], check=True, **options)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    command = ["postgres", "-D", "data", "-h", "127.0.0.1", "-p", str(port), "-k", directory]
    server = subprocess.Popen(command, **options)
    try:
        probe = ["pg_isready", "-q", "-h", "127.0.0.1", "-p", str(port)]
        assert poll_until(lambda: subprocess.run(probe).returncode == 0)
        dsn = f"host=127.0.0.1 port={port} user=caravel dbname=postgres"
        run_programs(
            {name: PROGRAM.format(driver=name, dsn=dsn) for name in ("psycopg", "psycopg2")}
        )
    finally:
        server.send_signal(signal.SIGINT)
        server.wait()
