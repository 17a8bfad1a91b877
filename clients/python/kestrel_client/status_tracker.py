"""Turns a gateway's TradingStatus reports into one event for each change, across sessions."""

from .messages import TradingStatus


class StatusTracker:
    def __init__(self) -> None:
        self._statuses: dict[str, TradingStatus] = {}
        self._unlisted_symbols: set[str] = set()

    def on_list_requested(self) -> None:
        """The gateway will list the instruments that are not trading."""
        self._unlisted_symbols = set(self._statuses)

    def apply_report(self, report: TradingStatus) -> list[TradingStatus]:
        """Return the changes. A blank symbol ends the gateway's list."""
        statuses = [report] if report.symbol else [
            TradingStatus(symbol, timestamp=report.timestamp)
            for symbol in sorted(self._unlisted_symbols)]
        return [status for status in statuses if self._set_status(status)]

    def _set_status(self, status: TradingStatus) -> bool:
        previous = self._statuses.get(status.symbol, TradingStatus())
        self._statuses[status.symbol] = status
        self._unlisted_symbols.discard(status.symbol)
        return (status.state, status.cross) != (previous.state, previous.cross)
