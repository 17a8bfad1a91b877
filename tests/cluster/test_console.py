"""Tests the web console in Chromium."""

import re
import time

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from kestrel_client import BrokenTrade, Canceled, Executed, RejectReason
from support.browser import start_browser
from support.cluster import kill_nodes
from support.recovery import start_new_generation
from support.risk_desk import RiskDesk
from support.session import FULL_QUANTITY, open_session
from support.trader import BackgroundLoad
from support.waiting import sleep_until, wait_for_value, wait_until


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

    def open_dialog(self, selector):
        wait_until(lambda: self.read_text(selector), selector)
        self.find_element(selector).click()

    def send_action(self, selector, reason="test", **values):
        self.open_dialog(selector)
        for name, value in (values | {"reason": reason}).items():
            self.find_element(f"#confirmation [name={name}]").send_keys(value)
        self.find_element("#confirm").click()

    def confirm_action(self, selector, reason="test", **values):
        self.send_action(selector, reason, **values)
        self.wait_for_text("#action-result", r"^[^\n]*confirmed at sequence \d+$")

    def find_clipped_elements(self, width, height):
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
            "width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})
        return self.browser.execute_script(
            "return [...document.querySelectorAll('html, .panel, .tile, .panel > div:not(.chart)')]"
            ".filter((e) => e.scrollWidth > e.clientWidth ||"
            "  (e.tagName != 'HTML' && e.scrollHeight > e.clientHeight))"
            ".map((e) => e.innerText.slice(0, 40));")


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
    console.find_element("#sign-out").click()
    console.wait_for_text("#login", "Sign in")
    assert console.browser.execute_script("return sessionStorage.length") == 0
    assert "gateway-0" not in console.browser.page_source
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
        console.wait_for_text("#groups", f"{old_leader.name} unreachable")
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

    console.open_dialog("#kill")
    console.find_element("#dismiss").click()
    assert RiskDesk(cluster).fetch_audit_records() == []

    console.confirm_action("#kill", "<b>limit</b> & more")
    session.expect_report(Canceled, order_id=order_id, reason="S")
    console.wait_for_text("#account-state", "killed")
    console.wait_for_text("#account-exposure", r"Open orders\s+0\n")
    console.wait_for_text("#account-actions",
                          r"\d{4}-\d\d-\d\d .*account kill.*applied.*<b>limit</b> & more")
    cluster.gateways[0].wait_for_metric("gateway_accounts_killed_total")
    session.expect_order_reject(RejectReason.ACCOUNT_KILLED)

    console.confirm_action("#reinstate")
    order_id = session.enter_order(FULL_QUANTITY)
    console.confirm_action("#cancel-orders")
    session.expect_report(Canceled, order_id=order_id, reason="S")


@pytest.mark.parametrize("account_id", [4242, 9999999999])
def test_unknown_account_is_reported_and_is_no_outage(console, account_id):
    console.open_account(account_id)
    console.wait_for_text("#account-state", "unknown account")
    assert not console.read_text("#kill") and not console.read_text("#connection-error")


def test_unconfirmed_kill_is_retried_until_its_outcome(cluster, console):
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    console.open_account(3)
    console.send_action("#kill")
    console.wait_for_text("#action-result", "not yet confirmed; retry 1 .*engine-1")
    console.wait_for_text("#account-state", "not yet confirmed")
    console.find_element(".brand").click()
    console.wait_for_text("#killed-accounts", r"3\s+kill not yet confirmed")
    console.open_account(4)
    assert "Kill account 3: not yet confirmed" in console.read_text("#action-result")
    cluster.start_nodes()
    desk = RiskDesk(cluster)
    wait_for_value(lambda: {record["outcome"] for record in desk.fetch_audit_records()},
                   {"applied", "duplicate"})
    console.wait_for_text("#action-result", "Kill account 3: confirmed")
    console.open_account(3)
    console.wait_for_text("#account-actions", "account kill.*applied.*attempts$")


def test_token_refusal_of_another_node_does_not_end_a_pending_kill(cluster, request):
    cluster.rotate_admin_token("admin-0")
    console = request.getfixturevalue("console")
    console.wait_for_text("#health", "15")  # The console has the addresses of both admin nodes.
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    console.open_account(3)
    console.send_action("#kill")
    console.wait_for_text("#action-result", "retry|refused")
    assert "not yet confirmed" in console.read_text("#action-result")
    cluster.start_nodes()
    console.wait_for_text("#action-result", "Kill account 3: confirmed")


def test_kill_needs_a_reason_and_keeps_all_of_it(cluster, console):
    console.open_account(3)
    console.open_dialog("#kill")
    reason_input = console.find_element("[name=reason]")
    for text in ["\n\n", " \n", "x" * 201 + "\n"]:
        reason_input.send_keys(text)
        assert console.read_text("#confirmation-title") and not console.read_text("#action-result")
    assert "the limit is 200" in reason_input.get_property("validationMessage")
    reason_input.send_keys(Keys.BACKSPACE, "\n")
    console.wait_for_text("#action-result", "confirmed at")
    assert RiskDesk(cluster).fetch_audit_records()[0]["arguments"]["reason"] == "x" * 200


def test_controls_change_balances_limits_logins_and_instruments(cluster, console):
    console.open_account(3)
    console.confirm_action("#deposit", amount="2.5")
    console.wait_for_text("#account-totals", r"Balance\s+1,000,002.50")
    console.send_action("#withdraw", amount="2000000")
    console.wait_for_text("#action-result", "refused: account 3")
    message = console.read_text("#action-result").split("refused: ")[1]
    console.wait_for_text("#account-actions", f"refused.*{re.escape(message)}")
    console.confirm_action("#set-limits", max_open_orders="7")
    console.confirm_action("#restrict", symbol="SYM001")
    console.wait_for_text("#account-limits", r"(?s)Open orders\s+7.*SYM001")
    console.confirm_action("#account-logins button")
    console.wait_for_text("#account-logins", r"U00003\s+disabled")

    console.find_element("[href='#market']").click()
    console.find_element("#instrument-filter").send_keys("sym005")
    console.confirm_action("#instruments button")
    console.confirm_action("#instruments button + button", lower_band="95", upper_band="96")
    console.wait_for_text("#instruments", r"SYM005\s+halted.*95.00\s+96.00")
    console.confirm_action("#day-control button")
    console.wait_for_text("#market", "Day 1: closed")


def test_market_page_shows_prices_depth_and_trades(cluster, console):
    maker, taker = open_session(cluster, 1), open_session(cluster, 2, reports_breaks=True)
    for quantity, side, price in [(5, "B", 990_000), (2, "B", 980_000), (9, "S", 1_010_000)]:
        maker.enter_order(quantity, side=side, symbol="SYM003", price=price)
    match_number = taker.execute_order(4, symbol="SYM003", price=1_010_000).match_number
    console.find_element("[href='#market']").click()
    console.wait_for_text("#prices", r"SYM003\s+5\s+99.00\s+101.00\s+5\s+101.00")
    console.wait_for_text("#depth", "No open orders")
    console.find_element("[data-symbol=SYM003]").click()
    console.wait_for_text("#depth", r"1\s+5\s+99.00\s+101.00\s+5\s+1\s+1\s+2\s+98.00")
    console.wait_for_text("#recent-trades", rf"101.00\s+4\s+{match_number}")
    for size in [(1280, 720), (375, 667)]:
        wait_for_value(lambda: console.find_clipped_elements(*size), [])
    console.confirm_action("#break-control button", match_number=str(match_number))
    taker.expect_report(BrokenTrade, match_number=match_number)
    wait_for_value(lambda: str(match_number) in console.read_text("#recent-trades"), False)
    kill_nodes(cluster.get_nodes("engine-0"))
    console.wait_for_text("#price-gaps", "no answer from engine 0")


def test_figures_of_paused_gateways_are_unknown_and_not_zero(cluster, console):
    console.wait_for_text("#totals", r"Active accounts\s+0")
    for gateway in cluster.gateways:
        gateway.pause()
    console.wait_for_text("#totals", r"Stream lag\s+–")
    console.wait_for_text("#totals", r"Active accounts\s+–\s+sessions: –; 0 of 2 gateways")


def test_nothing_is_clipped_on_a_laptop_or_a_phone(cluster, console):
    RiskDesk(cluster).run_command("account kill 99 --operator", "o" * 50, "--reason", "x" * 200)
    cluster.nodes["account-service-1"].kill()
    for fragment, texts in [
        ("", {"#groups": "unreachable", "#actions": "xxx", "#killed-accounts": "99",
              "#top-accounts": "%"}),
        ("account=99", {"#account-actions": "xxx", "#account-events": "killed",
                        "#account-totals": "Balance"}),
        ("market", {"#instruments": "SYM007"}),
    ]:
        console.browser.execute_script("location.hash = arguments[0]", fragment)
        for selector, text in texts.items():
            console.wait_for_text(selector, text)
        for size in [(1280, 720), (375, 667)]:
            wait_for_value(lambda: console.find_clipped_elements(*size), [])


def test_console_fails_over_and_reports_the_loss_of_every_admin_node(cluster, console):
    cluster.nodes["admin-0"].kill()
    console.open_account(3)
    console.confirm_action("#kill")
    console.wait_for_text("#account-state", "killed")

    cluster.nodes["admin-1"].kill()
    console.wait_for_text("#connection-error", "no admin node is responding")
    console.wait_for_text("#account-totals.stale", "Balance")
    cluster.start_nodes()
    wait_until(lambda: not console.read_text("#connection-error"))


def test_dialog_does_not_end_a_later_day_than_it_names(cluster, console):
    desk = RiskDesk(cluster)
    console.find_element("[href='#market']").click()
    console.wait_for_text("#instruments", r"SYM000\s+trading")
    console.open_dialog("#day-control button")
    desk.run_command("day end --day-number 1")
    console.wait_for_text("#instruments", r"SYM000\s+closed")
    desk.run_command("day start --day-number 2")
    console.find_element("[name=reason]").send_keys("test\n")
    console.wait_for_text("#action-result", "End day 1: refused")
    assert desk.fetch_json("day show")["phase"] == "open"


def test_unconfirmed_kills_leave_connections_for_further_requests(cluster, console):
    kill_nodes(cluster.get_nodes("engine-1")[:2])
    console.browser.execute_script("""
        const fetchResponse = fetch;
        let openCount = 0;
        window.maxOpenCount = 0;
        window.fetch = (url, options) => {
          if (options.method !== "POST" || !url.startsWith(location.origin)) {
            return fetchResponse(url, options);
          }
          maxOpenCount = Math.max(maxOpenCount, ++openCount);
          return fetchResponse(url, options).finally(() => --openCount);
        };""")
    for account_id in range(1, 9):
        console.open_account(account_id)
        console.send_action("#kill")
    console.find_element(".brand").click()
    console.wait_for_text("#killed-accounts", r"8\s+kill not yet confirmed")
    assert 0 < console.browser.execute_script("return maxOpenCount") <= 3
    cluster.start_nodes()
    console.wait_for_text("#action-result", "Kill account 1: confirmed")


def test_refusal_follows_to_another_page_and_a_shown_confirmation_does_not(cluster, console):
    console.open_account(3)
    console.confirm_action("#deposit", amount="1,000.50")
    console.wait_for_text("#account-totals", r"Balance\s+1,001,000.50")
    console.open_account(4)
    console.open_account(3)
    assert not console.read_text("#action-result")

    cluster.gateways[0].set_fault_rules({"kinds": ["channel"], "drop": 1})
    console.send_action("#withdraw", amount="2000000")
    console.open_account(4)
    cluster.gateways[0].set_fault_rules()
    console.wait_for_text("#action-result", r"\d\d:\d\d:\d\d UTC Withdraw from account 3: refused")
    console.open_account(3)
    console.open_dialog("#withdraw")
    assert console.find_element("[name=amount]").get_property("value") == "2000000"
    console.browser.execute_script(
        "document.querySelector('#dismiss').dispatchEvent(new MouseEvent('click', {detail: 2}))")
    assert console.read_text("#confirmation-title")


def test_figures_are_dimmed_while_their_refresh_has_no_answer(console):
    console.open_account(3)
    console.wait_for_text("#account-totals:not(.stale)", "Balance")
    console.browser.execute_script("window.fetch = () => new Promise(() => {})")
    console.wait_for_text("#account-totals.stale", "Balance")


def test_retried_action_is_listed_with_its_first_time_and_all_attempts(cluster, console):
    desk = RiskDesk(cluster)
    body = '{"account_id": 3, "amount": "1", "request_id": "wire"}'
    for _ in range(45):
        assert cluster.nodes["admin-0"].send_request("POST", "/api/v1/account/deposit",
                                                     body)[0] == 200
    console.wait_for_text("#actions", "account deposit.*applied.*45 attempts")
    listed_time = console.browser.execute_script(
        "return document.querySelector('#actions time').title")
    assert listed_time == desk.fetch_audit_records()[0]["time"]


def test_sign_out_works_without_the_node_that_served_the_page(cluster, console):
    cluster.nodes["admin-0"].kill()
    console.find_element("#sign-out").click()
    console.wait_for_text("#login", "Sign in")


def test_sequences_above_the_precision_of_a_double_are_exact(cluster, console):
    cluster.run_command("down")
    start_new_generation(cluster, "--generation=200")
    desk = RiskDesk(cluster)
    console.open_account(1)
    reason = r'wire \" 71776119061217281'
    console.confirm_action("#deposit", reason, amount="5")
    sequence = desk.fetch_audit_records()[-1]["sequence"]
    assert float(sequence) != sequence
    for selector in ["#action-result", "#account-events", "#account-exposure"]:
        console.wait_for_text(selector, str(sequence))
    console.wait_for_text("#account-actions", re.escape(reason))


# Makes `fetch` hold each action's request until the test calls its entry of `heldRequests`.
HOLD_ACTIONS = """
    window.fetchResponse = fetch.bind(window);
    window.heldRequests = [];
    window.fetch = (url, options) => options.method !== "POST" ? fetchResponse(url, options) :
      new Promise((resolve) => heldRequests.push(() => resolve(fetchResponse(url, options))));"""


def wait_for_final_statuses(console):
    wait_until(lambda: not re.search("sent…|not yet", console.read_text("#action-result")))


def test_reinstatement_during_an_outage_does_not_undo_a_later_kill(cluster, console):
    desk = RiskDesk(cluster)
    desk.run_command("account kill 3")
    console.open_account(3)
    console.wait_for_text("#account-state", "killed")
    kill_nodes(cluster.get_nodes("admin"))
    console.send_action("#reinstate")
    console.open_account(4)
    console.open_account(3)
    # Only the kill's retries get through at first.
    console.browser.execute_script("""
        const fetchResponse = fetch;
        window.isHeld = true;
        window.fetch = (url, options) => isHeld && /action.time|reinstate/.test(url) ?
          Promise.reject(new Error()) : fetchResponse(url, options);""")
    console.send_action("#kill")
    cluster.start_nodes()
    console.wait_for_text("#action-result", "Kill account 3: confirmed")
    console.browser.execute_script("isHeld = false")
    wait_for_final_statuses(console)
    assert "Reinstate account 3: refused" in console.read_text("#action-result")
    assert desk.fetch_json("account show 3")["killed"]


def test_limit_that_the_network_delays_does_not_undo_a_later_one(cluster, console):
    console.open_account(3)
    console.browser.execute_script(HOLD_ACTIONS)
    console.send_action("#set-limits", max_open_orders="9")
    wait_until(lambda: console.browser.execute_script("return heldRequests.length"))
    desk = RiskDesk(cluster)
    desk.run_command("account set-limits 3 --max-open-orders 1")
    console.browser.execute_script("heldRequests.forEach((send) => send()); fetch = fetchResponse")
    wait_for_final_statuses(console)
    assert "refused: account 3: a later action" in console.read_text("#action-result")
    assert desk.fetch_json("account show 3")["limits"]["max_open_orders"] == 1


# Each script delays the reading of the action's time. The test then calls `endFault`.
TIME_QUERY_FAULTS = {
    "slow_link": """
        const fetchResponse = fetch.bind(window);
        window.fetch = async (url, options) => {
          if (url.includes("action/time")) {
            window.isWaiting = true;
            await sleep(1500);
          }
          return fetchResponse(url, options);
        };
        window.endFault = () => {};""",
    # performance.now() stands still while a computer is suspended.
    "suspend": """
        const fetchResponse = fetch.bind(window);
        const readClock = performance.now.bind(performance);
        const suspendTime = readClock();
        performance.now = () => suspendTime;
        window.fetch = (url, options) => {
          window.isWaiting ||= url.includes("action/time");
          return Promise.reject(new Error());
        };
        window.endFault = () => {
          const suspendDuration = readClock() - suspendTime;
          performance.now = () => readClock() - suspendDuration;
          window.fetch = fetchResponse;
        };""",
}


@pytest.mark.parametrize("fault", TIME_QUERY_FAULTS)
def test_late_reading_of_the_issue_time_does_not_undo_a_later_limit(cluster, console, fault):
    console.open_account(3)
    console.open_dialog("#set-limits")
    console.find_element("#confirmation [name=max_open_orders]").send_keys("9")
    console.find_element("#confirmation [name=reason]").send_keys("test")
    console.browser.execute_script(TIME_QUERY_FAULTS[fault] + "getElement('confirm').click();")
    wait_until(lambda: console.browser.execute_script("return window.isWaiting"))
    sleep_until(time.monotonic() + 0.3)  # Actions within 250 ms can apply in either order.
    desk = RiskDesk(cluster)
    desk.run_command("account set-limits 3 --max-open-orders 1")
    console.browser.execute_script("endFault()")
    wait_for_final_statuses(console)
    assert "refused: account 3: a later action" in console.read_text("#action-result")
    assert desk.fetch_json("account show 3")["limits"]["max_open_orders"] == 1


def test_double_click_does_not_confirm_a_refilled_form(cluster, console):
    console.open_account(3)
    console.send_action("#withdraw", amount="2000000")
    console.wait_for_text("#action-result", "refused")
    # A second tap or key press has no click count.
    assert console.browser.execute_script("""
        document.querySelector("#withdraw").click();
        document.querySelector("#confirm").click();
        return document.querySelector("#confirmation").open;""")
    button = console.find_element("#confirm")
    wait_until(button.is_enabled)
    for event_type in ["mousePressed", "mouseReleased"]:
        console.browser.execute_cdp_cmd("Input.dispatchMouseEvent", {
            "type": event_type, "button": "left", "clickCount": 2,
            "x": button.rect["x"] + 5, "y": button.rect["y"] + 5})
    assert console.read_text("#confirmation-title")
    RiskDesk(cluster).run_command("account deposit 3 2000000")
    button.click()
    console.wait_for_text("#action-result", "confirmed at")


def test_sign_out_stops_the_retries_and_keeps_their_status(cluster, console):
    console.open_account(3)
    console.wait_for_text("#account-totals", "Balance")
    kill_nodes(cluster.get_nodes("admin"))
    console.wait_for_text("#connection-error", "no admin node")  # The banner moves the buttons.
    console.browser.execute_script("""
        const send = sendAction;
        sendAction = (...values) => send(...values).finally(() => window.hasEnded = true);""")
    console.send_action("#withdraw", amount="5")
    console.wait_for_text("#action-result", "retry 1")
    console.find_element("#sign-out").click()
    console.browser.switch_to.alert.accept()
    assert not console.read_text("#action-result")
    console.find_element("#login input").send_keys(f"{cluster.admin_token}\n")
    cluster.start_nodes()
    wait_until(lambda: console.browser.execute_script("return window.hasEnded"), "the last retry")
    assert RiskDesk(cluster).fetch_audit_records() == []
    console.wait_for_text("#caller", "admin token")  # Only its own operator sees a status.
    assert "Withdraw from account 3: outcome unknown" in console.read_text("#action-result")


def test_late_repeat_does_not_move_an_action_above_a_later_one(cluster, console):
    desk = RiskDesk(cluster)
    deposit = "account deposit 3 5 --request-id wire"
    for command in [deposit, "account kill 3", deposit]:
        desk.run_command(command)
    console.wait_for_text("#actions", "2 attempts")
    assert re.findall(r"account \w+", console.read_text("#actions")) == [
        "account kill", "account deposit"]


def test_page_of_a_proxy_is_no_confirmation(console):
    console.open_account(3)
    console.browser.execute_script("""
        const fetchResponse = fetch;
        window.fetch = (url, options) => options.method === "POST" ?
          Promise.resolve(new Response("{}")) : fetchResponse(url, options);""")
    console.send_action("#kill")
    console.wait_for_text("#action-result", "not yet confirmed; retry 1 .*is no admin node")


def test_every_killed_account_can_be_listed(cluster, console):
    for account_id in range(1, 26):
        assert cluster.nodes["admin-0"].send_request("POST", "/api/v1/account/kill",
                                                     f'{{"account_id": {account_id}}}')[0] == 200
    console.wait_for_text("#killed-count", "20 of 25")
    console.find_element("#more-killed").click()
    console.wait_for_text("#killed-accounts", r"25\s+killed")
    wait_until(lambda: not console.read_text("#more-killed"))


def test_forms_accept_values_as_the_page_prints_them(console):
    console.find_element("#search input").send_keys(" 3 \n")
    console.wait_for_text("#account-title", "^Account 3$")
    console.confirm_action("#set-limits", max_order_quantity="5,000", max_order_notional="7,000.00")
    console.wait_for_text("#account-limits", r"notional\s+7,000.00\s+Order quantity\s+5,000")


def test_focus_stays_at_the_button_that_an_action_replaces(console):
    def read_focused_text():
        return console.browser.execute_script("return document.activeElement.innerText")

    console.open_account(3)
    console.wait_for_text("#account-totals", "Balance")
    console.confirm_action("#kill")
    wait_for_value(read_focused_text, "Reinstate")
    console.confirm_action("#account-logins button")
    wait_for_value(read_focused_text, "Enable")


def test_mode_balance_and_positions_of_an_account(cluster, console):
    session = open_session(cluster, 7)
    session.enter_order(30)
    open_session(cluster, 8).execute_order(30, side="S")
    console.open_account(7)
    console.wait_for_text("#account-positions", r"SYM000\s+30\s+30\s+0")
    console.confirm_action("#set-mode", mode="net")
    console.wait_for_text("#account-exposure", r"Sell exposure\s+-3,000.00")
    console.confirm_action("#set-balance", amount="2000", next_day="true")
    console.wait_for_text("#account-exposure", r"Next day's balance\s+2,000.00")
    console.confirm_action("#set-position-limit", max_short="0")
    console.wait_for_text("#account-limits", "each: unlimited long, 0 short")
    console.confirm_action("#set-position-limit", max_long="7")
    console.wait_for_text("#account-limits", "each: 7 long, 0 short")
    console.confirm_action("#set-position-limit", symbol="SYM001", max_long="none")
    console.wait_for_text("#account-limits", "SYM001: unlimited long, 0 short")


def test_firm_shows_its_warning_and_can_be_killed(cluster, console):
    console.find_element("[href='#firms']").click()
    console.confirm_action("#create-firm", name="ACME", limit="1000000")
    RiskDesk(cluster).apply_action("account set-firm 7 ACME")
    session = open_session(cluster, 7)
    order_id = session.enter_order(9000)
    console.wait_for_text("#firms", r"ACME\s+active\s+firm at 80%\s+1\s+900,000.00")
    console.confirm_action("#firms [data-action*='Kill firm ACME']")
    session.expect_report(Canceled, order_id=order_id)
    console.wait_for_text("#firms", r"ACME\s+killed")
    assert console.find_clipped_elements(400, 800) == []


def test_market_is_halted_and_reopened_with_an_auction(cluster, console):
    def select_button(container, verb):
        return f"{container} button[data-action*='/{verb}']"

    session = open_session(cluster)
    session.enter_order(1)
    console.browser.execute_script("location.hash = 'market'")
    console.confirm_action(select_button("#market-control", "halt"), cancel_orders="true")
    session.expect_report(Canceled, reason="H")
    console.wait_for_text("#market-control", "Resume")
    console.confirm_action(select_button("#market-control", "set-rules"), closing_band_bps="0")
    console.confirm_action(select_button("#market-control", "call"), auction="closing")
    console.wait_for_text("#instruments", "closing call")
    console.confirm_action(select_button("#instruments", "uncross"))
    console.wait_for_text("#instruments", r"closed at 100\.00")
    assert RiskDesk(cluster).fetch_json("market status")["closing_band_bps"] == 0


def test_tick_changes_and_symbol_is_delisted_between_days(cluster, console):
    RiskDesk(cluster).end_day()
    console.browser.execute_script("location.hash = 'market'")
    console.confirm_action("#instruments button[data-action*='/set-tick']", tick_size="0.25")
    console.wait_for_text("#instruments", r"SYM000\s+closed\s+0\s+0\.25")
    console.confirm_action("#instruments button[data-action*='/delist']")
    wait_for_value(lambda: "SYM000" in console.read_text("#instruments"), False)


def sign_in(console, token):
    console.find_element("#sign-out").click()
    console.find_element("#login input").send_keys(f"{token}\n")


def list_visible_buttons(console):
    return set(console.browser.execute_script(
        "return [...document.querySelectorAll('main button')].filter((e) => e.checkVisibility())"
        ".map((e) => e.innerText)"))


def test_each_role_sees_only_what_it_may_use(cluster, desk, console):
    for name, account_id in [("OWN", 1), ("RIVAL", 2)]:
        desk.run_command("firm create", name)
        desk.run_command("account set-firm", account_id, name)
    officer_buttons = {"Move credit", "Limit", "Warning", "Suspend", "Kill"}
    for role, firm, expected_buttons, can_halt in [
            ("viewer", None, set(), False), ("risk", None, officer_buttons, True),
            ("admin", None, officer_buttons | {"Create firm"}, True),
            ("risk", "OWN", officer_buttons, False)]:
        sign_in(console, desk.create_operator(f"{role}-{firm}", role, firm).token)
        console.wait_for_text("#caller", f"{role}-{firm}: {role}")
        console.open_dialog("[href='#firms']")
        console.wait_for_text("#firms", "OWN")
        assert list_visible_buttons(console) == expected_buttons
        console.open_dialog("[href='#market']")
        console.wait_for_text("#instruments", "SYM000")
        assert ("Halt" in list_visible_buttons(console)) == can_halt
        assert ("End day 1" in list_visible_buttons(console)) == (role == "admin")
        console.open_account(1)
        console.wait_for_text("#account-totals", "Balance")
        assert ("Kill switch" in list_visible_buttons(console)) == (role != "viewer")
        assert ("Firm" in list_visible_buttons(console)) == (role == "admin")
    console.confirm_action("#kill")
    console.wait_for_text("#account-actions", "risk-OWN")
    console.open_account(2)
    console.wait_for_text("#account-state", "unknown account")
    console.open_dialog(".brand")
    console.wait_for_text("#account-counts", "of 1$")
    assert console.read_text("#gateways") == console.read_text("#connection-error") == ""
    assert "RIVAL" not in console.browser.page_source
    desk.run_command("operator revoke risk-OWN")
    console.wait_for_text("#login-error", "not accepted")


def test_search_finds_names_and_lists_have_pages(desk, console, tmp_path):
    rows = [f"{1000 + index},5,{'ACME' if index < 70 else f'F{index}'},N{index}\n"
            for index in range(130)]
    (tmp_path / "new.csv").write_text("account_id,balance,firm,logins\n" + "".join(rows))
    desk.run_command("account import", tmp_path / "new.csv")
    console.find_element("#search input").send_keys("n129\n")
    console.wait_for_text("#found-logins", r"N129\s+enabled\s+1129")
    console.find_element("#search input").send_keys("acm\n")
    console.open_dialog("#found-firms a")
    console.wait_for_text("#account-list-count", "^50 of 70, from id 1000$")
    console.open_dialog("#account-list-pager a")
    console.wait_for_text("#account-list", r"Balance\s+1050\s")
    assert console.read_text("#account-list-pager") == "First"
    console.confirm_action("#create-account", account_id="1500")
    console.wait_for_text("#account-list-count", "^21 of 71, from id 1050$")
    assert console.find_clipped_elements(390, 800) == []
    console.open_dialog("[href='#firms']")
    console.open_dialog("#firms-pager [name=next]")
    console.wait_for_text("#firm-count", "^12 of 62$")


def test_account_page_has_open_orders_and_rejects(cluster, console):
    session = open_session(cluster)
    for quantity in range(1, 21):
        session.enter_order(quantity)
    session.expect_order_reject(RejectReason.INSUFFICIENT_BALANCE, FULL_QUANTITY)
    console.open_account(1)
    console.wait_for_text("#account-orders", r"Executed\s+20\s.*SYM000\s+buy\s+100.00\s+20\s+0")
    console.wait_for_text("#account-rejects", r"21\s+SYM000\s+buy\s+10,000.*insufficient balance")
    console.open_dialog("#account-orders-pager [name=next]")
    console.wait_for_text("#account-orders", r"Executed\s+5\s")


def open_with_token(console, token, node=None):
    """Without `node`, the page stays loaded."""
    url = f"http://{node.http_address}/" if node else console.browser.current_url.split("#")[0]
    console.browser.get(f"{url}#token={token}")


def create_firm_operator(desk, firm, *account_ids):
    desk.run_command("firm create", firm)
    for account_id in account_ids:
        desk.run_command("account set-firm", account_id, firm)
    return desk.create_operator(f"{firm}-risk", "risk", firm)


def test_pending_action_is_not_repeated_with_the_next_token(cluster, desk, console):
    open_with_token(console, create_firm_operator(desk, "OWN", 1).token)
    console.wait_for_text("#caller", "OWN-risk")
    console.open_account(1)
    console.wait_for_text("#account-totals", "Balance")
    console.browser.execute_script("""
        const fetchResponse = fetch, send = sendAction;
        window.isAnswerLost = true;
        window.fetch = (url, options) => fetchResponse(url, options).then((response) =>
          isAnswerLost && /deposit/.test(url) ? Promise.reject(new Error()) : response);
        sendAction = (...values) => send(...values).finally(() => window.hasEnded = true);""")
    console.send_action("#deposit", amount="1000")
    console.wait_for_text("#action-result", "retry")
    open_with_token(console, cluster.admin_token)
    console.wait_for_text("#caller", "admin token")
    console.browser.execute_script("isAnswerLost = false")
    wait_until(lambda: console.browser.execute_script("return window.hasEnded"), "the last retry")
    assert desk.fetch_json("account show 1")["balance"] == "1001000.0000"
    assert not console.read_text("#action-result")


@pytest.mark.parametrize("ending", ["sign-out", "revocation", "address"])
def test_next_operator_sees_nothing_of_the_previous_one(desk, console, ending):
    next_token = create_firm_operator(desk, "RIVAL", 3, 4).token
    open_with_token(console, create_firm_operator(desk, "OWN", 1, 2).token)
    console.wait_for_text("#caller", "OWN-risk")
    console.open_dialog("[href='#firms']")
    console.send_action("#move-credit", "confidential", account_id="1", to_account_id="2",
                        amount="7654321")
    console.wait_for_text("#action-result", "refused")
    console.open_account(2)
    if ending == "address":
        open_with_token(console, next_token)
    else:
        if ending == "revocation":
            desk.run_command("operator revoke OWN-risk")
        else:
            console.find_element("#sign-out").click()
        console.wait_for_text("#login", "Sign in")
        console.find_element("#login input").send_keys(f"{next_token}\n")
    console.wait_for_text("#caller", "RIVAL-risk")
    assert "account=2" not in console.browser.current_url
    console.open_dialog("[href='#firms']")
    console.open_dialog("#move-credit")
    assert not console.read_text("#action-result")
    assert not any(field.get_property("value")
                   for field in console.browser.find_elements(By.CSS_SELECTOR, "dialog input"))


def test_sign_out_holds_at_the_previous_admin_node_and_a_reload_does_not_sign_out(cluster, console):
    console.browser.refresh()
    console.wait_for_text("#caller", "admin token")
    open_with_token(console, cluster.admin_token, cluster.nodes["admin-1"])
    console.wait_for_text("#caller", "admin token")
    console.find_element("#sign-out").click()
    console.browser.back()
    assert cluster.nodes["admin-0"].http_address in console.browser.current_url
    console.wait_for_text("#login", "Sign in")
    console.browser.refresh()
    console.wait_for_text("#login", "Sign in")


@pytest.mark.parametrize("value", ['{"toString": 1}', "[" * 4000 + "]" * 4000],
                         ids=["object", "nested"])
def test_audit_panel_shows_any_argument_as_text(cluster, desk, console, value):
    token = desk.create_operator("viewer", "viewer").token
    assert cluster.nodes["admin-0"].send_request("POST", "/api/v1/account/kill",
                                                 f'{{"reason": {value}}}', token)[0] in (400, 403)
    desk.run_command("account withdraw 1 5")
    console.wait_for_text("#actions", "account withdraw")


def test_halted_market_and_blocked_firm_are_shown_wherever_they_apply(desk, console):
    create_firm_operator(desk, "OWN", 1)
    for command in ["instrument halt SYM000", "market halt", "firm suspend OWN"]:
        desk.run_command(command)
    console.wait_for_text("#market", "open, halted")
    console.open_dialog("[href='#accounts']")
    console.wait_for_text("#account-list", r"OWN\s+gross\s+firm suspended")
    console.open_dialog("[href='#firms']")
    console.wait_for_text("#firms", r"OWN\s+suspended[^\n]*\snone\s")
    console.open_dialog("[href='#market']")
    console.wait_for_text("#market-control", "Resume")
    console.open_dialog("#instruments button[data-action*='/resume']")
    console.wait_for_text("#confirmation-text", "The market is halted")


def test_dead_engine_and_unknown_health_are_not_shown_as_working(cluster, desk, console):
    open_with_token(console, desk.create_operator("anna", "viewer").token)
    console.wait_for_text("#caller", "anna")
    console.open_dialog("[href='#market']")
    kill_nodes([*cluster.get_nodes("engine-1"), cluster.gateways[0]])
    console.wait_for_text("#instruments", r"SYM001\s+engine not answering")
    console.wait_for_text("#health", r"not .* and \d+ more")
    kill_nodes(cluster.get_nodes("sequencer")[:2])
    console.wait_for_text("#health", "unknown")


def test_figures_that_precede_a_confirmed_action_are_dimmed(console):
    console.open_account(3)
    console.wait_for_text("#account-positions", "No trades")
    console.browser.execute_script("""
        const fetchResponse = fetch;
        window.fetch = (url, options) =>
          /positions/.test(url) ? new Promise(() => {}) : fetchResponse(url, options);""")
    console.confirm_action("#kill")
    assert "stale" in console.find_element("#account-positions").get_attribute("class")


def test_focus_follows_a_halted_symbol_and_an_uncross_shows_its_result(cluster, desk, console):
    desk.apply_action("instrument call SYM000")
    for account_id, side in [(1, "B"), (2, "S")]:
        open_session(cluster, account_id).enter_order(5, side=side)
    console.open_dialog("[href='#market']")
    console.confirm_action("#instruments button[data-action*='/uncross']")
    console.wait_for_text("#action-result", "5 shares at 100.00")
    console.confirm_action("#instruments button[data-action*='Halt SYM003']")
    console.wait_for_text("#instruments tr:nth-child(2)", r"SYM003\s+halted")
    assert "Resume SYM003" in console.browser.switch_to.active_element.get_attribute("data-action")


def test_second_click_of_a_confirmation_does_not_reach_the_page(console):
    console.open_account(3)
    console.confirm_action("#cancel-orders")
    console.browser.execute_script(
        "getElement('kill').dispatchEvent(new MouseEvent('click', {detail: 2, bubbles: true}))")
    assert not console.read_text("#confirmation")


def test_refusal_behind_a_dialog_outlasts_its_confirmation(console):
    console.open_account(3)
    console.browser.execute_script("""
        const fetchResponse = fetch, gate = new Promise((resolve) => window.release = resolve);
        window.fetch = async (url, options) =>
          (/withdraw/.test(url) && await gate, fetchResponse(url, options));""")
    console.send_action("#withdraw", amount="2000000")
    console.open_dialog("#cancel-orders")
    console.browser.execute_script("release()")
    console.wait_for_text("#action-result", "Withdraw.*refused")
    console.find_element("#confirmation [name=reason]").send_keys("test\n")
    console.wait_for_text("#action-result", r"(?s)Withdraw.*refused.*Cancel all.*confirmed at")


def test_numeric_name_padded_filter_and_delisted_selection(desk, console):
    desk.run_command("firm create 500")
    console.open_account(500)
    console.wait_for_text("#account-state:not(.stale)", "unknown account")
    console.open_dialog("#account-search a")
    console.wait_for_text("#found-firms", r"500\s+active")
    console.open_dialog("[href='#market']")
    console.wait_for_text("#depth-symbol", "SYM000")
    desk.end_day()
    desk.run_command("instrument delist SYM000")
    console.wait_for_text("#depth-symbol", "SYM001")
    wait_for_value(lambda: console.read_text("#connection-error"), "")
    console.find_element("#instrument-filter").send_keys(" sym002 ")
    console.wait_for_text("#instrument-count", "^1 of 7$")


def test_broken_trade_is_marked(cluster, console):
    desk, seller = RiskDesk(cluster), open_session(cluster, 42, 1)
    buyer = open_session(cluster, 41)
    desk.run_command("instrument call SYM000")
    for quantity in 3, 2:
        buyer.enter_order(quantity)
    seller.enter_order(5, side="S")
    desk.run_command("instrument uncross SYM000")
    match_number = buyer.expect_report(Executed).match_number
    desk.run_command("trades break", match_number, "--reason=error")
    console.browser.execute_script("location.hash = 'market'")
    console.wait_for_text("#recent-trades", r"\s2\s+\d+, partly broken")
    console.open_account(41)
    console.wait_for_text("#account-events", f"match {match_number}, broken")
    assert console.read_text("#account-events").count(", broken") == 1
