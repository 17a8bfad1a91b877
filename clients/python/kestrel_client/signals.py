"""Keeps the exception of a signal handler, such as KeyboardInterrupt, out of a state change."""

import contextlib
from collections.abc import Callable, Iterator
from types import FrameType

# The C part of `signal`, whose wrappers take 18 times as long to convert each handler to an enum.
import _signal as signal  # type: ignore[import]


@contextlib.contextmanager
def defer_signals() -> Iterator[None]:
    """Run the Python handlers of SIGINT and SIGTERM after the block, which must not wait.

    A signal mask would not do: if another thread receives the signal, its handler still runs here.
    """
    handlers: dict[int, Callable[[int, FrameType | None], object]] = {}
    pending_signals: dict[int, FrameType | None] = {}
    is_deferring = True

    def on_signal(signal_number: int, frame: FrameType | None) -> None:
        if is_deferring:
            pending_signals[signal_number] = frame
        else:  # The other signal's restored handler has interrupted the restoration of this one.
            handlers[signal_number](signal_number, frame)

    try:
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            if callable(handler := signal.getsignal(signal_number)):
                handlers[signal_number] = handler
                try:
                    signal.signal(signal_number, on_signal)
                except ValueError:  # Not the main thread, which alone runs handlers.
                    del handlers[signal_number]
        yield
    finally:
        try:
            for number, handler in handlers.items():
                signal.signal(number, handler)
        finally:
            is_deferring = False
        for number, frame in pending_signals.items():
            handlers[number](number, frame)
