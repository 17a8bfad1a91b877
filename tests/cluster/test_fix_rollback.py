"""Tests that the previous release's `kestrel-fix` can have its state directory back."""

import contextlib
import sqlite3

import pytest

from support.fix import Adapter
from test_fix_migration import log_on_stored_session
from test_stored_data import archive_name, stopped_cluster, stored_cluster  # noqa: F401


@pytest.fixture
def release():
    return "4b5ebc73"


def test_previous_release_can_open_the_database_again(release, stored_cluster):  # noqa: F811
    def read_schema():
        path = stored_cluster.directory / "fix/fix.sqlite"
        with contextlib.closing(sqlite3.connect(path)) as database:
            return {*database.execute("PRAGMA user_version"),
                    *database.execute("SELECT sql FROM sqlite_schema")}

    stored_schema = read_schema()
    with contextlib.closing(Adapter(stored_cluster)) as adapter:
        log_on_stored_session(adapter, release).enter_order("new")
    assert len(stored_schema) > 1 and stored_schema <= read_schema()
