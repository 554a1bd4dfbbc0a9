"""Stands between `tiertrack import` and a depot, so that what the command sends is in the record like any batch."""

import gzip
import http.client
import json
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

from ..record import Call, now
from .network import Network


@contextmanager
def relaying(network: Network, depot: str, file: str) -> Iterator[tuple[str, list[Call]]]:
    """Gives a URL for the depot, and the batches that have passed through it."""
    batches: list[Call] = []
    address = network.nodes[depot]["http"].removeprefix("http://")

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self._reply(*self._pass_on(None))

        def do_POST(self) -> None:
            body, sent = self.rfile.read(int(self.headers["Content-Length"])), now()
            status, headers, reply = self._pass_on(body)
            batch = json.loads(gzip.decompress(body) if self.headers["Content-Encoding"] == "gzip" else body)
            path = self.path.removeprefix("/api/v1/")
            call = Call("readings", depot, "POST", path, batch, sent, now(), status, json.loads(reply or "null"), file)
            network.recorder.add(call)
            batches.append(call)
            self._reply(status, headers, reply)

        def _pass_on(self, body: bytes | None) -> tuple[int, list[tuple[str, str]], bytes]:
            try:
                with closing(http.client.HTTPConnection(address, timeout=20)) as connection:
                    connection.request(self.command, self.path, body, dict(self.headers.items()))
                    response = connection.getresponse()
                    return response.status, response.getheaders(), response.read()
            except (OSError, http.client.HTTPException):
                return 0, [], b""

        def _reply(self, status: int, headers: list[tuple[str, str]], body: bytes) -> None:
            """Hangs up if the depot did."""
            if status:
                self.send_response_only(status)
                for name, value in headers:
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", batches
        finally:
            server.shutdown()
