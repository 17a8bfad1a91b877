#!/usr/bin/python3
"""Replaces `kestrel ROLE --config F --node NAME` in the tests of process control."""

import json
import os
import pathlib
import signal
import socket
import sys
import tomllib

if sys.argv[1] == "cluster":
    os.execv(os.environ["KESTREL_EXECUTABLE"], sys.argv)

config_path, name = pathlib.Path(sys.argv[3]), sys.argv[5]
config = tomllib.loads(config_path.read_text())
node = next(node for node in config["nodes"] if node["name"] == name)


def record_clean_stop(*_):
    config_path.with_name(f"{name}.stopped").touch()
    os._exit(0)


signal.signal(signal.SIGTERM, record_clean_stop)
if "marker_path" in node:
    pathlib.Path(node["marker_path"]).touch()
body = json.dumps(
    {"name": name, "state": "ready", "healthy": True, "pid": os.getpid(), "metrics": {"orders": 7}}
)
listener = socket.create_server((config["hosts"][0]["address"], node["http_port"]))
while True:
    with listener.accept()[0] as connection:
        connection.recv(4096)
        connection.sendall(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
