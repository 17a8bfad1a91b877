"""Tests the web console in Chromium."""

import re

import pytest
from selenium.webdriver.common.by import By

from kestrel_client import Canceled, RejectReason
from support.browser import start_browser
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, open_session
from support.trader import BackgroundLoad
from support.waiting import wait_until


class Console:
    def __init__(self, browser):
        self.browser = browser

    def read_text(self, selector):
        return self.browser.execute_script(
            "const element = document.querySelector(arguments[0]);"
            "return element?.checkVisibility() ? element.innerText : '';", selector)

    def wait_for_text(self, selector, pattern):
        wait_until(lambda: re.search(pattern, self.read_text(selector)), f"{pattern} in {selector}")

    def find_element(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def open_account(self, account_id):
        self.find_element("#search input").send_keys(f"{account_id}\n")
        self.wait_for_text("#account-title", f"Account {account_id}$")

    def confirm_action(self, name, reason=""):
        wait_until(self.find_element(f"#{name}").is_displayed)
        self.find_element(f"#{name}").click()
        self.find_element("#confirmation input").send_keys(reason)
        self.find_element("#confirm").click()
        self.wait_for_text("#action-result", r"at sequence \d+")


@pytest.fixture
def cluster(start_exchange):
    return start_exchange("gateway.gap_timeout=1s", options=["--admins", 2])


@pytest.fixture
def console(cluster):
    with start_browser() as browser:
        browser.get(RiskDesk(cluster).run_command("console").stdout.strip())
        console = Console(browser)
        console.wait_for_text("#health", "15 of 15 nodes healthy")
        yield console
        assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []


def test_token_leaves_the_address_and_a_wrong_one_is_refused(cluster, console):
    assert cluster.admin_token not in console.browser.current_url
    console.browser.execute_script("sessionStorage.clear()")
    console.browser.refresh()
    console.find_element("#login input").send_keys("wrong\n")
    console.wait_for_text("#login-error", "not accepted")
    console.find_element("#login input").send_keys(f"{cluster.admin_token}\n")
    console.wait_for_text("#market", "Day 1: open")


def test_overview_shows_rates_latency_and_a_leader_change(cluster, console):
    with BackgroundLoad(cluster):
        console.wait_for_text("#totals", r"Orders/s\s+[1-9]")
        console.wait_for_text("#totals", r"Trade reports/s\s+[1-9]")
        console.wait_for_text("#latency-chart .legend", r"p99 [\d.]+ [µm]?s")
        wait_until(lambda: console.browser.find_elements(By.CSS_SELECTOR, "#latency-chart [d*=L]"))
        old_leader = cluster.find_leader("sequencer")
        old_leader.kill()
        console.wait_for_text(f"[title={old_leader.name}]", "unreachable")
        console.wait_for_text(f"[title={cluster.find_leader('sequencer').name}]", "leader")
        console.wait_for_text("#health", "14 of 15")


def test_overview_shows_a_stream_gap(cluster, console):
    cluster.gateways[1].set_fault_rules({"kinds": ["stream", "retransmit_reply"], "drop": 1})
    console.wait_for_text("[title=gateway-1]", "stream-gap")
    console.wait_for_text("#totals", "gateways with a gap: 1")


def test_account_nearest_its_limit_can_be_killed_and_reinstated(cluster, console):
    session = open_session(cluster, 7)
    order_id = session.enter_order(FULL_QUANTITY * 9 // 10)
    console.wait_for_text("#top-accounts tr:nth-child(2)", r"7\s+90.00%\s+0.00\s+900,000.00")
    console.find_element("#top-accounts a").click()
    console.wait_for_text("#account-totals", r"Available\s+100,000.00")

    console.find_element("#kill").click()
    console.find_element("#dismiss").click()
    assert RiskDesk(cluster).fetch_audit_records() == []

    console.confirm_action("kill", "<b>limit</b> & more")
    session.expect_report(Canceled, order_id=order_id, reason="S")
    console.wait_for_text("#account-state", "killed")
    console.wait_for_text("#account-actions", "account kill.*applied.*<b>limit</b> & more")
    cluster.gateways[0].wait_for_metric("gateway_accounts_killed_total")
    session.expect_order_reject(RejectReason.ACCOUNT_KILLED)

    console.confirm_action("reinstate")
    order_id = session.enter_order(FULL_QUANTITY)
    console.confirm_action("cancel-orders")
    session.expect_report(Canceled, order_id=order_id, reason="S")


def test_unknown_account_is_reported(console):
    console.open_account(4242)
    console.wait_for_text("#connection-error", "account 4242 does not exist")


def test_console_fails_over_and_reports_the_loss_of_every_admin_node(cluster, console):
    cluster.nodes["admin-0"].kill()
    console.open_account(3)
    console.confirm_action("kill")
    console.wait_for_text("#account-state", "killed")

    cluster.nodes["admin-1"].kill()
    console.wait_for_text("#connection-error", "no admin node is responding")
    console.wait_for_text("#account-totals.stale", "Balance")
    cluster.start_nodes()
    wait_until(lambda: not console.read_text("#connection-error"))
