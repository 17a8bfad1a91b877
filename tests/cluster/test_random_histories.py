"""After any procedure, a cluster with a random history equals one that had no procedure.

KESTREL_HISTORY_SEEDS=FIRST-LAST selects other seeds.
"""

import os

import pytest

from support.cluster import kill_nodes
from support.cluster_pair import TRADER_IDS, ClusterPair
from support.recovery import restore_backup, start_new_generation
from support.standby import LONG_TIMEOUT
from test_rolling_upgrade import set_max_rule_version, wait_for_activation

FIRST_SEED, LAST_SEED = map(int, os.environ.get("KESTREL_HISTORY_SEEDS", "1-1").split("-"))
PROCEDURES = ["restart", "crash", "new_generation", "restore", "promotion", "upgrade"]
STEP_COUNT = 60


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("procedure", PROCEDURES)
def test_procedure_changes_no_answer(start_exchange, start_with_standby, promote_standby, tmp_path,
                                     procedure, seed):
    # The subject then loads a checkpoint and a log.
    settings = ["replication.checkpoint_interval_bytes=4096",
                *["max_rule_version=3"] * (procedure == "upgrade")]
    if procedure == "promotion":
        subject, standby = start_with_standby(LONG_TIMEOUT, *settings)
        standby.start_process()
    else:
        subject = start_exchange(*settings)
    pair = ClusterPair([start_exchange(), subject], f"{procedure}-{seed}", tmp_path)
    for command in "firm create north", "account set-firm 1 north":
        assert pair.apply_action(command)
    # By the rules of 0.4.0, a broken trade stays the last one.
    pair.run_random_steps(STEP_COUNT, has_breaks=procedure != "upgrade")

    if procedure == "restart":
        subject.run_command("restart")
    elif procedure == "crash":
        kill_nodes(subject.nodes.values())
        subject.start_nodes()
    elif procedure == "upgrade":
        set_max_rule_version(subject, 4)
        wait_for_activation(subject, 4)
    elif procedure == "new_generation":
        pair.compare_state()  # The sequencer then has every trade.
        subject.run_command("down")
        start_new_generation(subject)
    elif procedure == "restore":
        subject.run_command("backup", tmp_path / "backup")
        restore_backup(subject, tmp_path / "backup", stays_halted=True)
    else:
        pair.compare_state()
        standby.wait_until_current()
        pair.clusters[1], _ = promote_standby(subject, standby)
        pair.clusters[1].passwords = subject.passwords

    if procedure in ["restore", "promotion"]:  # They halt the market, and hold the passwords.
        pair.apply_action("market halt")
        pair.apply_action("market resume")
    if procedure in ["new_generation", "restore", "promotion"]:  # They keep no order.
        pair.first_whole_day = pair.day_number + 1
        for account_id in TRADER_IDS:
            assert pair.apply_action(f"account cancel-orders {account_id}")
    pair.compare_state()
    pair.run_probe()
    pair.run_random_steps(STEP_COUNT)
    pair.compare_state()
    pair.run_probe()
