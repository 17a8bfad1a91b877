"""Steps that the tests of backups and new generations share."""

import pathlib
import re

from .cluster import run_kestrel
from .risk_desk import RiskDesk
from .session import PRICE, open_session

SMALL_JOURNALS = ["replication.segment_bytes=131072", "replication.checkpoint_interval_bytes=32768"]


def trade_and_wait(cluster, report_count, account_id=1):
    """Make the account's first `report_count` trade reports, and wait until they are sequenced."""
    session = open_session(cluster, account_id)
    session.fill_sequencer_log(report_count)
    session.wait_for_exposure(filled=report_count * PRICE)


def expect_failure(*arguments):
    """Return the error output of a `kestrel cluster` command."""
    return run_kestrel("cluster", *arguments, expected_exit_code=1).stderr


def parse_sequence(output):
    return int(re.search(r"(?:stream|survives) through sequence (\d+)", output)[1])


def resume_market(cluster):
    """End the halt with which a restored cluster starts."""
    RiskDesk(cluster).apply_action("market resume")


def restore_backup(cluster, backup, *options, stays_halted=False):
    """Follow the runbook on a cluster of one host."""
    cluster.run_command("down")
    old_count = len(list(cluster.directory.parent.glob("old-*")))
    cluster.directory.rename(cluster.directory.with_name(f"old-{old_count}"))
    cluster.run_command("restore", backup, *options)
    cluster.start_nodes()
    if not stays_halted:
        resume_market(cluster)


def start_new_generation(cluster, *options):
    output = cluster.run_command("new-generation", "--accept-data-loss", *options)
    cluster.start_nodes()
    return output


def remove_generation_markers(config_path, first_generation=0):
    """Accepts a missing or invalid file at `config_path`, as some tests leave it."""
    text = config_path.read_text(errors="replace") if config_path.is_file() else ""
    for prefix in re.findall(r'(?m)^shared_memory_prefix = "(\w+)"', text):
        for path in pathlib.Path("/var/tmp").glob(f"{prefix}.generation-*"):
            if int(path.name.rpartition("-")[2]) >= first_generation:
                path.unlink()


def corrupt_file(path, offset=200):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(b'"\xff corruption')
