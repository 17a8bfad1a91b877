"""Exceptions. A request that raises one was not sent and used no order id."""


class ClientError(Exception):
    """Base class of this package's exceptions."""


class DecodeError(ClientError):
    """A packet or message is malformed."""


class NotReadyError(ClientError):
    """The account is logging in or failing over. Retry after its AccountReady event.

    MarketDataClient raises it while a feed is not current.
    """


class BackPressureError(ClientError):
    """Unwritten output has reached `max_output_bytes`."""


class UnknownOrderError(ClientError):
    """The order to replace or modify is neither open nor awaiting its reply."""


class StoppedError(ClientError):
    """The session has stopped and does not reconnect by itself."""
