"""A node's uplink, as TCP proxies that can be cut."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress


def _in_background(work: Callable[[], None]) -> None:
    threading.Thread(target=work, daemon=True).start()


def _hang_up(*ends: socket.socket) -> None:
    for end in ends:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


class Link:
    def __init__(self) -> None:
        self._is_up = threading.Event()
        self._is_up.set()
        self._ends: set[socket.socket] = set()
        self._cuts, self._lock = 0, threading.Lock()

    def front(self, address: str) -> str:
        """An address that leads to this one through the link."""
        host, port = address.rsplit(":", 1)
        server = socket.create_server(("127.0.0.1", 0))
        _in_background(lambda: self._serve(server, (host, int(port))))
        return f"127.0.0.1:{server.getsockname()[1]}"

    def is_up(self) -> bool:
        return self._is_up.is_set()

    def cut(self, *, is_silent: bool) -> None:
        """A silent cut tells neither end, and delivers what it held back once it is mended."""
        with self._lock:
            self._cuts += 1
            self._is_up.clear()
        if not is_silent:
            _hang_up(*self._ends.copy())

    def mend(self) -> None:
        """Cuts may overlap."""
        with self._lock:
            self._cuts -= 1
            if not self._cuts:
                self._is_up.set()

    def _serve(self, server: socket.socket, target: tuple[str, int]) -> None:
        while True:
            near, _ = server.accept()
            try:
                self._join(near, socket.create_connection(target))
            except OSError:
                near.close()

    def _join(self, near: socket.socket, far: socket.socket) -> None:
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._ends.add(end)
        _in_background(lambda: self._pump(near, far))
        _in_background(lambda: self._pump(far, near))

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65_536):
                self._is_up.wait()
                sink.sendall(data)
        _hang_up(source, sink)
        # Not closed here: the other direction may still be using it. It closes with its last reference.
        self._ends.discard(source)
