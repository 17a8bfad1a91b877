import socket
import time

from kestrel_client.connection import Connection


def test_reads_grow_only_while_the_application_polls_often(monkeypatch):
    now = 0.0
    monkeypatch.setattr(time, "monotonic", lambda: now)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        connection = Connection(listener.getsockname())
        # Another test's mock gateway may still be reading.
        monkeypatch.setattr(socket.socket, "recv", lambda self, size, recv=socket.socket.recv:
                            bytes(size) if self is connection._socket else recv(self, size))
        sizes_kib = []
        for interval in [1] * 8 + [3]:
            now += interval
            sizes_kib.append(len(connection.read_input()) >> 10)
        connection.close()
    assert sizes_kib == [64, 128, 256, 512, 1024, 2048, 4096, 4096, 64]
