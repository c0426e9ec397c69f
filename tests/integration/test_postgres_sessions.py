"""Reading a connection's session leaves its transaction as it was."""

import importlib
import os
import shutil
import signal
import subprocess
import tempfile

import pytest

from caravel.serialization.adapters import psycopg_session
from caravel.serialization.resource_types.base import ResourceStateError
from tests.support import wait_until

pytestmark = pytest.mark.skipif(not shutil.which("initdb"), reason="needs PostgreSQL")


@pytest.fixture(scope="module")
def socket_directory():
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "cwd": directory}
        if os.geteuid() == 0:  # PostgreSQL does not run as root.
            shutil.chown(directory, "nobody")
            options["user"] = "nobody"
        command = ["initdb", "--no-sync", "-A", "trust", "-E", "UTF8", "-U", "caravel", "data"]
        subprocess.run(command, check=True, **options)
        command = ["postgres", "-D", "data", "-h", "", "-k", directory]
        with subprocess.Popen(command, **options) as server:
            try:
                wait_until(lambda: subprocess.call(["pg_isready", "-q", "-h", directory]) == 0)
                yield directory
            finally:
                server.send_signal(signal.SIGINT)


@pytest.fixture(params=["psycopg", "psycopg2"])
def connection(request, socket_directory):
    driver = importlib.import_module(request.param)
    connection = driver.connect(host=socket_directory, user="caravel", dbname="postgres")
    yield connection
    connection.close()


def test_session_is_read_without_a_transaction(connection):
    connection.cursor().execute("SET search_path = 'région'")
    connection.commit()
    session = psycopg_session.read_session(connection)
    assert session == (None, False, [["search_path", '"région"'], ["role", "none"]])
    connection.autocommit = True  # It raises inside a transaction.


def test_failed_query_keeps_the_users_transaction(connection, monkeypatch):
    cursor = connection.cursor()
    cursor.execute("CREATE TEMPORARY TABLE rows AS SELECT 1")
    session = psycopg_session.read_session(connection)
    assert session.transaction_id and session.has_temporary_tables
    monkeypatch.setattr(psycopg_session, "_SESSION_QUERY", b"SELECT 1 / 0")
    with pytest.raises(ResourceStateError, match="division by zero"):
        psycopg_session.read_session(connection)
    connection.commit()
    cursor.execute("SELECT count(*) FROM rows")
    assert cursor.fetchone() == (1,)
