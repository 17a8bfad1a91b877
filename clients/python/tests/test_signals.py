import concurrent.futures
import faulthandler
import signal
import subprocess
import sys

import pytest

from kestrel_client import signals
from kestrel_client.signals import defer_signals


@pytest.fixture
def received_signals():
    """The SIGTERMs that Python has handled. SIGINT raises KeyboardInterrupt."""
    numbers = []
    handlers = {signal.SIGINT: signal.default_int_handler,
                signal.SIGTERM: lambda number, frame: numbers.append(number)}
    previous_handlers = {number: signal.signal(number, handlers[number]) for number in handlers}
    yield numbers
    for number, handler in previous_handlers.items():
        signal.signal(number, handler)


def test_each_deferred_handler_runs_although_an_earlier_one_raises(received_signals):
    with pytest.raises(KeyboardInterrupt), defer_signals():
        signal.raise_signal(signal.SIGINT)
        signal.raise_signal(signal.SIGTERM)
    assert received_signals == [signal.SIGTERM]


def test_native_handler_stays_installed(received_signals, tmp_path):
    with open(tmp_path / "tracebacks", "w") as file:
        faulthandler.register(signal.SIGTERM, file, all_threads=False, chain=True)
        try:
            with defer_signals():
                signal.raise_signal(signal.SIGTERM)
                assert received_signals == []
            signal.raise_signal(signal.SIGTERM)
        finally:
            faulthandler.unregister(signal.SIGTERM)
    assert received_signals == [signal.SIGTERM] * 2
    assert (tmp_path / "tracebacks").read_text().count("most recent call first") == 2


def test_interrupt_between_the_two_restorations_leaves_no_wrapper(received_signals, monkeypatch):
    def set_and_interrupt(number, handler, set_handler=signals._set_python_handler):
        set_handler(number, handler)
        if handler is signal.default_int_handler:
            signal.raise_signal(signal.SIGINT)

    expected_handler = signal.getsignal(signal.SIGTERM)
    monkeypatch.setattr(signals, "_set_python_handler", set_and_interrupt)
    with pytest.raises(KeyboardInterrupt), defer_signals():
        signal.raise_signal(signal.SIGTERM)
    assert signal.getsignal(signal.SIGTERM) is expected_handler
    assert received_signals == [signal.SIGTERM]


def test_subinterpreter_has_no_signal_to_defer():
    source = (f"import sys; sys.path = {sys.path!r}\n"
              "from kestrel_client.signals import defer_signals\n"
              "with defer_signals(): print('entered', flush=True)")
    program = ("import signal, _xxsubinterpreters as interpreters\n"
               "signal.signal(signal.SIGTERM, print)\n"
               f"interpreters.run_string(interpreters.create(), {source!r})")
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "entered\n"


def test_worker_thread_writes_no_signal_action(received_signals, monkeypatch):
    """A write could undo a change that the main thread has made since the read."""
    written_actions = []
    monkeypatch.setattr(signals, "_sigaction",
                        lambda number, action, previous_action: written_actions.append(action))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(defer_signals()(lambda: None)).result()
    assert not any(written_actions)
