"""Keeps the exception of a signal handler, such as KeyboardInterrupt, out of a state change."""

import contextlib
import ctypes
import os
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

# The C part of `signal`, whose wrappers take 18 times as long to convert each handler to an enum.
import _signal as signal  # type: ignore[import]

_Handler = Callable[[int, FrameType | None], object]
_SignalAction = ctypes.c_uint64 * 32  # Holds the `struct sigaction` of any system.
_sigaction: Any = ctypes.PyDLL(None).sigaction if os.name == "posix" else lambda *arguments: 0


def _set_python_handler(signal_number: int, handler: _Handler) -> None:
    """Keep the kernel's handler and flags, which a native library may have set."""
    action = _SignalAction()
    _sigaction(signal_number, None, action)
    is_main_thread = True
    try:
        signal.signal(signal_number, handler)
    except ValueError:  # A write could undo the main thread's change since the read.
        is_main_thread = False
        raise
    finally:
        if is_main_thread:
            _sigaction(signal_number, action, None)


@contextlib.contextmanager
def defer_signals() -> Iterator[None]:
    """Run the Python handlers of SIGINT and SIGTERM after the block, which must not wait.

    A signal mask would not do: if another thread receives the signal, its handler still runs here.
    """
    handlers: dict[int, _Handler] = {}
    pending_signals: dict[int, FrameType | None] = {}
    is_deferring = True

    def on_signal(signal_number: int, frame: FrameType | None) -> None:
        if is_deferring:
            pending_signals[signal_number] = frame
        else:  # The other signal's restored handler has interrupted the restoration of this one.
            handlers[signal_number](signal_number, frame)

    def restore_handlers() -> None:
        for number, handler in handlers.items():
            if signal.getsignal(number) is on_signal:
                _set_python_handler(number, handler)

    try:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            if callable(handler := signal.getsignal(signal_number)):
                handlers[signal_number] = handler
                try:
                    _set_python_handler(signal_number, on_signal)
                except ValueError:  # Only the main interpreter's main thread runs handlers.
                    handlers.clear()
                    break
        yield
    finally:
        try:
            restore_handlers()
        finally:
            is_deferring = False
            restore_handlers()  # In case the first restored handler has raised an exception.
            if pending_signals:
                with contextlib.ExitStack() as stack:  # Runs each handler, even if another raises.
                    for number, frame in reversed(pending_signals.items()):
                        stack.callback(handlers[number], number, frame)
