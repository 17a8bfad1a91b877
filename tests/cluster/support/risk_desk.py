"""Runs the risk desk's commands against a cluster."""

import csv
import io
import json
import os
import subprocess

from .cluster import KESTREL, run_kestrel
from .waiting import TIMEOUT_SECONDS, wait_until


class RiskDesk:
    """`command` is a string of space-separated arguments; `arguments` follow it unsplit."""

    def __init__(self, cluster, token=None):
        """Without `token`, commands use the cluster's admin token."""
        self._cluster = cluster
        self.token = token
        self._environment = token and os.environ | {"KESTREL_ADMIN_TOKEN": token}

    def create_operator(self, name, role, firm=None):
        """Return a RiskDesk with the new operator's token."""
        options = ["--firm", firm] if firm else []
        return RiskDesk(self._cluster,
                        self.fetch_json("operator create", name, "--role", role, *options)["token"])

    def run_command(self, command, *arguments, expected_exit_code=0):
        return run_kestrel(*self._make_arguments(command, arguments),
                           expected_exit_code=expected_exit_code, env=self._environment)

    def start_command(self, command, *arguments):
        return subprocess.Popen([KESTREL, *self._make_arguments(command, arguments)],
                                stdout=subprocess.PIPE, text=True, env=self._environment)

    def fetch_json(self, command, *arguments):
        return json.loads(self.run_command(command, *arguments, "--json").stdout)

    def apply_action(self, command, *arguments):
        """Run an action, and wait until every running gateway has applied its event."""
        result = self.fetch_json(command, *arguments)
        for node in self._cluster.fetch_running_nodes():
            if node["role"] == "gateway":
                self._cluster.nodes[node["name"]].wait_for_metric("stream_applied_sequence",
                                                                  result["sequence"])
        return result

    def format_day_command(self, verb):
        """Return the command that ends the current day (`verb` is "end") or starts the next."""
        day_number = self.fetch_json("day show")["day_number"] + (verb == "start")
        return f"day {verb} --day-number {day_number}"

    def end_day(self, *arguments):
        return self.apply_action(self.format_day_command("end"), *arguments)

    def start_day(self, *arguments):
        return self.apply_action(self.format_day_command("start"), *arguments)

    def expect_refusal(self, expected_code, command, *arguments):
        """Return the error message."""
        result = self.run_command(command, *arguments, "--json", expected_exit_code=1)
        body = json.loads(result.stdout)
        assert body["code"] == expected_code
        return body["error"]

    def fetch_gateway_view(self, account_id):
        """Wait until the account is active at a gateway."""
        return wait_until(lambda: self.fetch_json("account exposure", account_id)["views"])[0]

    def fetch_last_sequence(self):
        return self.fetch_json("day show")["sequence"]

    def fetch_audit_records(self, *arguments):
        return self.fetch_json("audit list", *arguments)["records"]

    def export_trades(self, *arguments):
        text = self.run_command("trades export", *arguments).stdout
        return list(csv.DictReader(io.StringIO(text)))

    def export_orders(self, *arguments):
        text = self.run_command("orders export", *arguments).stdout
        return list(csv.DictReader(io.StringIO(text)))

    def _make_arguments(self, command, arguments):
        timeout = [] if "--timeout" in command else [f"--timeout={TIMEOUT_SECONDS}"]
        return [*command.split(), *map(str, arguments), f"--config={self._cluster.directory}",
                *timeout]
