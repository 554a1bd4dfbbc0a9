"""Relays batches to the sampled depots. It keeps each, answered or not, and what the roots show of those depots."""

import contextlib
import http.client
import itertools
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from .network import Machine, now

LOOK_EVERY = 10


def sampled(machine: Machine, host: str) -> list[str]:
    return [depot.name for depot in machine.network.depots if depot.is_sampled and depot.host == host]


def record(machine: Machine, host: str, kind: str) -> Path:
    return machine.folder / f"{kind}-{host}.jsonl"


def keep_answers(machine: Machine, host: str) -> None:
    path = "answers?" + urlencode({"depot": sampled(machine, host)}, doseq=True)
    with record(machine, host, "answers").open("ab", buffering=0) as out:
        for root in itertools.cycle(machine.network.roots):
            with contextlib.suppress(OSError, http.client.HTTPException):
                out.write(machine.network.ask(root, path, timeout=10).read().strip() + b"\n")
            time.sleep(LOOK_EVERY)


def tap(machine: Machine, host: str, address: str) -> None:
    nodes = json.loads((machine.work / "hosts" / host / "nodes.json").read_text())["nodes"]
    addresses = {node["name"]: node["http"].removeprefix("http://") for node in nodes}
    out, lock, numbers = record(machine, host, "batches").open("a", buffering=1), threading.Lock(), itertools.count()

    def keep(**fields: object) -> None:
        with lock:
            print(json.dumps(fields), file=out)

    class Relay(BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def relay(self) -> None:
            _, depot, path = self.path.split("/", 2)
            body, number = self.rfile.read(int(self.headers.get("Content-Length", 0))), next(numbers)
            if body:
                keep(batch=number, depot=depot, sent=now(), readings=json.loads(body))
            headers = {key: self.headers[key] for key in ("Authorization", "Content-Type") if key in self.headers}
            try:
                with contextlib.closing(http.client.HTTPConnection(addresses[depot], timeout=30)) as link:
                    link.request(self.command, f"/{path}", body or None, headers)
                    reply = link.getresponse()
                    status, text = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                status, text = 502, b""
            if body and status == 200:
                keep(batch=number, answered=now(), receipt=json.loads(text))
            self.send_response(status)
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_POST = relay

        def log_message(self, format: str, *args: Any) -> None:  # noqa: ANN401
            pass

    if sampled(machine, host):
        threading.Thread(target=keep_answers, args=[machine, host], daemon=True).start()
    ThreadingHTTPServer.request_queue_size = 512
    name, port = address.rsplit(":", 1)
    ThreadingHTTPServer((name, int(port)), Relay).serve_forever()
