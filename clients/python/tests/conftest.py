import pytest
from mock_gateway import CONFIG, PASSWORD, MockExchange, MockGateway

from kestrel_client import Client


@pytest.fixture
def exchange():
    return MockExchange()


@pytest.fixture
def addresses(exchange):
    with MockGateway(exchange) as first, MockGateway(exchange) as second:
        first.start_serving()
        second.start_serving()
        yield [first.address, second.address]


@pytest.fixture
def client(addresses):
    with Client(addresses, "USER", PASSWORD, config=CONFIG) as client:
        client.poll_events()
        yield client
