from bank_rig import *
from till_rig import *

HERE = Path(__file__).resolve().parent


class Sdk(Shop):
    def __init__(s, net, w):
        super().__init__(net, w.dir)
        s.account = w.account

    def start(s, prefix=()):
        with s.log.open("a") as l:
            s.kid = spawn([*prefix, "node", HERE / "sdk.mjs", s.view, s.dir, s.account, s.port], stdout=l, stderr=l)
        need(until(lambda: call(s.url + "/ready")[0] == 200, 40), s.log.read_text()[-500:])
        s.token = "x"
        return s
