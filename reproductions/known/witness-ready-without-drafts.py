"""D10, D44, B19. A witness on a new disk is ready once it has the log, though its validator's drafts and amendments come later, over a second link.
Here the path between them takes no new connection after the first. Both are ready, so the operator replaces the validator's disk, as the page allows.
The validator then signs a rival of a draft that it had signed. With --control the path takes every connection.
"""

import contextlib
import shutil
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from rig import Bug, main


class Path:
    def __init__(self, port):
        self.listener, self.port, self.left = socket.create_server(("127.0.0.1", 0)), port, float("inf")
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while near := self.listener.accept()[0]:
            try:
                if self.left < 1:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.port))
            except OSError:
                near.close()
                continue
            self.left -= 1
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def scenario(rig):
    rig.form()
    path, config = Path(rig.port("m5", "witness")), rig.dir / "m5/validator.toml"
    config.write_text(config.read_text().replace(f':{path.port}"', f':{path.listener.getsockname()[1]}"'))
    rig.start_all()
    for name in ("west", "east"):
        rig.init(name, "bank")
        rig.run("amendment", "propose", "--network", rig.network, "--add", f"{name}/public.toml", "--out", f"{name}.json")
    rig.run("amendment", "sign", "--config", config, "west.json")

    def replace_disk(role, connections):
        rig.stop("m5", role)
        time.sleep(0.5)
        shutil.rmtree(rig.dir / "m5" / rig.toml(f"m5/{role}.toml")["data"])
        path.left = connections
        rig.start("m5", role)
        rig.wait_ready(("m5", "validator"))

    replace_disk("witness", float("inf") if "--control" in sys.argv else 1)
    time.sleep(5)
    # An operator who is told that the witness is not ready mends the path, and waits.
    if not rig.is_ready("m5", "witness"):
        path.left = float("inf")
    rig.wait_ready(("m5", "witness"), ("m5", "validator"))
    replace_disk("validator", float("inf"))
    signed = rig.run("amendment", "sign", "--config", config, "east.json", check=False)
    if signed.returncode == 0:
        raise Bug("validator 5 has signed two keys for bank 2, version 1, though both its nodes were ready between the two disks")
    return f"the rival is refused: {signed.stderr.strip()}"


main(scenario)
