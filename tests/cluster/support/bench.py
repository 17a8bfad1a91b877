"""Runs `kestrel bench` and checks what every report must show."""

import json

from .cluster import run_kestrel

SHORT_LOAD = ("--rate", 2000, "--duration", 1, "--warmup", 0.5)


def run_bench(*arguments):
    """Return the report of a run that must be correct, fully checked and fully answered."""
    report = json.loads(run_kestrel("bench", "--json", *arguments).stdout)
    for name in ("violation_count", "wrong_refusal_count", "unanswered_count",
                 "unrecovered_account_count"):
        assert report[name] == 0
    assert report["check"]["logged_ack_count"] >= report["accepted_count"] > 0
    assert report["check"]["final_reserved_count"] == report["account_count"]
    assert all(fault["fired"] and fault["recovered"] for fault in report["faults"])
    return report


def sum_metric(report, name):
    return sum(node["metrics"].get(name, 0) for node in report["nodes"])
