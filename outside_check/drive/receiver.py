"""Stands in for the depots' sirens and for Alertmanager."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from ..record import Delivery, Recorder, now


@contextmanager
def receiving(recorder: Recorder) -> Iterator[str]:
    """Gives a URL, and records whatever is posted under it."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            length = int(self.headers["Content-Length"])
            body = self.rfile.read(length)
            # Its sender may be killed at any point.
            if len(body) == length:
                recorder.add(Delivery(self.path, json.loads(body), now()))
                self.send_response(200)
                self.end_headers()

        def do_GET(self) -> None:
            self.send_error(404)

        def log_message(self, format: str, *args: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
